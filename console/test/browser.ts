// The chromium on PATH. If SCREENSHOTS names a folder, the tests leave pictures of each view there.
import assert from "node:assert/strict";
import type { ServerResponse } from "node:http";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { buildSync } from "esbuild";
import { chromium, type Page } from "playwright-core";
import { PATIENCE_MS, ROOT, run } from "../../sdk/test/support.js";

const QUIET_FLAGS = [
  "--disable-gpu",
  "--disable-quic",
  "--no-first-run",
  "--disable-background-networking",
  "--disable-component-update",
  "--disable-sync",
];

/** Returns a function that opens a tab. An uncaught error in any tab fails the test. */
export async function browse(t: TestContext): Promise<(url: string) => Promise<Page>> {
  const executablePath = await run("sh", ["-c", "command -v chromium"]).catch(() =>
    assert.fail("chromium is not on PATH: run `scripts/install-packages test`"),
  );
  const browser = await chromium.launch({ executablePath, args: QUIET_FLAGS, timeout: PATIENCE_MS });
  const context = await browser.newContext({ viewport: { width: 1280, height: 800 } });
  const errors: Error[] = [];
  context.setDefaultTimeout(PATIENCE_MS);
  context.on("weberror", (event) => errors.push(event.error()));
  t.after(async () => {
    await browser.close();
    assert.deepEqual(errors, []);
  });
  return async (url) => {
    const page = await context.newPage();
    await page.goto(url);
    return page;
  };
}

export const region = (page: Page, name: string) => page.getByRole("region", { name, exact: true });

/** Waits until the panel with this name shows all of these. */
export async function sees(page: Page, name: string, ...texts: (string | RegExp)[]): Promise<void> {
  for (const hasText of texts) await region(page, name).filter({ hasText }).waitFor();
}

export async function photograph(page: Page, name: string): Promise<void> {
  const folder = process.env.SCREENSHOTS;
  if (!folder) return;
  for (const colorScheme of ["dark", "light"] as const) {
    await page.emulateMedia({ colorScheme });
    await page.screenshot({
      path: join(folder, `${name}-${colorScheme}.png`),
      fullPage: true,
      animations: "disabled",
    });
  }
}

/** A page that has the module as `loaded`. */
export function servePage(response: ServerResponse, module: string): void {
  const options = { entryPoints: [join(ROOT, module)], bundle: true, globalName: "loaded" };
  const [bundle] = buildSync({ ...options, write: false }).outputFiles;
  response.setHeader("content-type", "text/html").end(`<!doctype html><script>${bundle?.text}</script>`);
}
