# Small faults of programs and tools

**Found by** testers of programs and of plain use, each once.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| A spread closed an iterator whose `next` had thrown | The engine closed it after any error. | It closes none. | `rarer_forms_give_what_they_do_in_node` |
| A stack was wrong or missing after U+2028 in a template | The source map counts that as a line's end, and the engine does not. | Places are converted. | `a_line_separator_in_a_template_…` |
| `dev` ignored a save after a rollback | It asked only whether the program exists. | It compares the code. | "saving an imported text deploys it, …" |
| `dev` reloaded no page for a `.txt` file | It watched only some types. | All count in the page's folder, unless that is the whole project. | `a_file_of_any_type_counts_…` |
| `onRequest` got a GET without its body | `Request` refuses one. | The method is set afterwards. | "onRequest gets the body of a GET" |
| `npm ci --omit=dev` failed in a new project | Building the package needs `tsc` and types. | TypeScript is a dependency, and that build checks no types. | "init overwrites nothing, …" |
| The archive's manual had dead links | The journal was left out. | It is packed. | None |

**Cost.** After a rollback under `dev`, saving any file deploys the project's code again.
