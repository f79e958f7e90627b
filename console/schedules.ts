// The next tick of each of a space's schedules.
import type { Api } from "./api.js";
import { code, group, row, table } from "./dom.js";
import { byText, ListPanel } from "./pager.js";

type Tick = Record<"program" | "stream" | "cron" | "timeZone", string> & { dueAt: number };

const HEADINGS = ["Next tick", "Program", "Stream", "Cron", "Zone"];
const MOST_SCHEDULES = 50;

function drawTick({ dueAt, program, stream, cron, timeZone }: Tick) {
  const due = new Date(dueAt).toLocaleString(undefined, { timeZoneName: "short" });
  return row(due, program, code(stream), code(cron), timeZone);
}

export function schedules(api: Api, space: string) {
  const list = new ListPanel<Tick>(api, {
    title: "Schedules",
    path: `${space}/schedules`,
    field: "schedules",
    size: MOST_SCHEDULES,
    finder: byText((it) => [it.program, it.stream, it.cron, it.timeZone].join("\n")),
  });
  return list.panel.repeat(api.signal, async () =>
    list.panel.show(await list.load(), (found) =>
      group(
        table(HEADINGS, found.items.map(drawTick), list.nothing(found, "No schedule is running.")),
        list.pager.draw(found.next),
      ),
    ),
  );
}
