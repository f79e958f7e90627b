// Added to each page that `tidewell dev` serves. It reloads after a good deploy, and shows errors.
const { build, root } = document.querySelector("script[data-build]").dataset;
// From the address that was loaded, which a proxy may have put under a path, and a router may have left since.
const builds = new URL(`${root}_tidewell/build`, performance.getEntriesByType("navigation")[0].name);
const panel = document.createElement("pre");
panel.style.cssText =
  "position:fixed;inset:auto 0 0;max-height:60vh;overflow:auto;margin:0;padding:1em;" +
  "background:#300;color:#fdd;white-space:pre-wrap;z-index:2147483647";

async function check() {
  const { id, problems } = await (await fetch(builds)).json();
  if (id !== Number(build) && problems.length === 0) return location.reload();
  panel.textContent = [...problems, ...(globalThis.tidewellProblems ?? [])].join("\n\n");
  if (panel.textContent) document.body.append(panel);
}

for (;;) {
  // It fails while `tidewell dev` is not running.
  await check().catch(() => {});
  await new Promise((resolve) => setTimeout(resolve, 300));
}
