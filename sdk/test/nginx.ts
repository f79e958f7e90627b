import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { type Cluster, ENV, eventually, reservePorts, Service, scratchFolder } from "./support.js";

/** Gives its port. In `server`, the upstream `nodes` takes each request to another of the cluster's. */
export async function startNginx(
  t: TestContext,
  cluster: Cluster,
  server: string,
  listen = "",
): Promise<number> {
  const [folder, port] = [scratchFolder(), await reservePorts()];
  const paths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map((it) => `${it}_temp_path ${it};`);
  const nodes = cluster.nodes.map(({ url }) => `server ${new URL(url).host};`);
  writeFileSync(
    join(folder, "conf"),
    `daemon off; master_process off; pid pid; events {}
    http {
      access_log off; ${paths.join(" ")}
      upstream nodes { ${nodes.join(" ")} }
      server { listen 127.0.0.1:${port} ${listen}; ${server} }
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
