# Hooks loaded for ever after a close

**Found by** a model's reading of the hooks. No release had it.

**Cause.** With `useEffect(() => () => client.close())`, StrictMode closes the client between its two mounts. The second mount joined the shared watch of the first, and nothing had told that it was stopped.

**Fix.** Watches have the option `onClose`. A shared watch that has been closed is not live, and the next mount starts it again.

**Test.** The end of "hooks render on a server, hydrate under StrictMode, …".
