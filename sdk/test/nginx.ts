import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { type Cluster, ENV, eventually, ROOT, reservePorts, Service, scratchFolder } from "./support.js";

/** Gives its port. In `server`, the upstream `nodes` takes each request to another of the cluster's. */
export function startNginx(t: TestContext, cluster: Cluster, server: string, listen = ""): Promise<number> {
  const nodes = cluster.nodes.map(({ url }) => `server ${new URL(url).host};`);
  return start(t, `upstream nodes { ${nodes.join(" ")} } server { ${server} }`, listen);
}

/** The configuration of `docs/proxies.md` before three nodes. Gives the URL for clients. */
export async function startManualsNginx(t: TestContext, urls: string[]): Promise<string> {
  const [, sites = ""] = /```nginx(.*?)```/s.exec(readFileSync(join(ROOT, "docs/proxies.md"), "utf8")) ?? [];
  const hostOf = (_: string, number: string) => new URL(urls[Number(number) - 1] ?? "").host;
  return `http://127.0.0.1:${await start(t, sites.replace(/10\.0\.0\.(\d):7400/g, hostOf), "")}/db`;
}

async function start(t: TestContext, sites: string, listen: string): Promise<number> {
  const [folder, port] = [scratchFolder(), await reservePorts()];
  const paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((it) => `${it}_temp_path ${it};`);
  writeFileSync(
    join(folder, "conf"),
    `daemon off; master_process off; pid pid; events {}
    http {
      access_log off; ${paths.join(" ")}
      ${sites.replace("server {", `server { listen 127.0.0.1:${port} ${listen};`)}
    }`,
  );
  const env = { ...ENV, PATH: `${ENV.PATH}:/usr/sbin` };
  const nginx = new Service("nginx", ["-p", folder, "-e", "stderr", "-c", "conf"], folder, env);
  t.after(() => nginx.stop());
  await eventually("nginx", () =>
    fetch(`http://127.0.0.1:${port}`).catch(() => assert.ok(nginx.isRunning, nginx.output)),
  );
  return port;
}
