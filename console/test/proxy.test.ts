import assert from "node:assert/strict";
import { test } from "node:test";
import { startNginx } from "../../sdk/test/nginx.js";
import { Cluster } from "../../sdk/test/support.js";
import { browse, region, sees } from "./browser.js";

test("no id becomes another path behind an nginx that tidies paths", async (t) => {
  const cluster = await Cluster.start(1, 1);
  t.after(() => cluster.stop());
  const port = await startNginx(t, cluster, "location /db/ { proxy_pass http://nodes/; }");
  const [space, open] = [await cluster.space(), await browse(t)];
  const causes = (event: string) =>
    open(
      `http://127.0.0.1:${port}/db/console#${new URLSearchParams({ view: "causes", space, event, token: cluster.token })}`,
    );
  const { id } = await cluster.client(space).program("sample").post("nothing");
  await sees(await causes(id), "Causes", id, "done");

  await cluster.client("other").put("a", { id: "a secret", status: "accepted" });
  const page = await causes("~/../../../other/docs/a");
  await sees(page, "Causes", /a secret|not the id/);
  assert.match(await region(page, "Causes").innerText(), /not the id of an event/);
});
