// Writes Node's answers into a file of cases: `TZ=UTC LANG=en_US node record.mjs FILE...`.
// A case is a line `expression => answer`. `answer` in globals.rs is the same as here.
import { readFileSync, writeFileSync } from "node:fs";

function answer(expression) {
  try {
    return JSON.stringify(new Function("d", `return ${expression}`)(new Date("2027-01-06T14:05:07.089Z")));
  } catch (error) {
    return error.name;
  }
}

for (const file of process.argv.slice(2)) {
  const lines = readFileSync(file, "utf8").split("\n");
  const cases = lines.map((line) => line.split("  =>  ")[0]);
  writeFileSync(file, cases.map((it) => (it ? `${it}  =>  ${answer(it)}` : "")).join("\n"));
}
