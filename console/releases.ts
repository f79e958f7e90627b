// The prefixes that have releases, and how far the spaces of one have got.
import { address } from "./address.js";
import type { Api } from "./api.js";
import { badge, code, count, exactly, figures, folded, group, h, row, table, time } from "./dom.js";
import { entriesOf } from "./json.js";
import { polled } from "./view.js";

type InForce = { release: number; percent: number };
type Prefix = { prefix: string; inForce: InForce[]; secrets: string[] };
type Release = InForce &
  Record<"createdAt" | "spaces" | "patched" | "failures", number> & { programs: Record<string, string> };
type Progress = Record<"others" | "moving" | "refused", number> & {
  prefix: string;
  releases: Release[];
  patchedSpaces: string[];
  refusals: { space: string; message: string }[];
};

const HEADINGS = ["Release", "In force for", "Spaces", "Failures", "Programs", "Created"];

function drawPrefix({ prefix, inForce, secrets }: Prefix) {
  const link = h("a", { href: address("Releases", "", { prefix }) }, prefix ? exactly(prefix) : "All spaces");
  return row(
    link,
    inForce.map((it) => `${it.release} (${it.percent}%)`).join(", ") || "none",
    secrets.join(", "),
  );
}

function drawRelease(
  prefix: string,
  { release, percent, spaces, patched, failures, programs, createdAt }: Release,
) {
  const codes = entriesOf(programs).map(([name, hash]) => `${name}  ${hash.slice(0, 12)}`);
  return row(
    `${release}`,
    percent > 0 && badge(`${percent}%`, "good"),
    patched > 0 ? `${count(spaces)}, and ${count(patched)} patched` : count(spaces),
    failures > 0 ? h("a", { href: address("Spaces", "", { prefix }) }, badge(count(failures), "bad")) : "0",
    folded(count(codes.length), codes.join("\n")),
    time(createdAt),
  );
}

function drawProgress({ prefix, releases, others, moving, refused, refusals, patchedSpaces }: Progress) {
  const link = (space: string) => h("a", { href: address("Programs", space) }, code(space));
  const drawRefusal = ({ space, message }: Progress["refusals"][number]) => row(link(space), message);
  const patched = patchedSpaces.map((space) => row(link(space)));
  return group(
    figures({ "Still moving": count(moving), Refused: count(refused), "With none of these": count(others) }),
    table(
      HEADINGS,
      releases.map((it) => drawRelease(prefix, it)),
      "The prefix has no release.",
    ),
    refusals.length > 0 && table(["Space", "Why it keeps what it has"], refusals.map(drawRefusal), ""),
    patched.length > 0 &&
      table(["Patched: a program was replaced or removed since the release"], patched, ""),
  );
}

export function releases(api: Api) {
  const prefix = new URLSearchParams(location.hash.slice(1)).get("prefix");
  const nothing = "No prefix has a release. `tidewell deploy --prefix` makes one.";
  const list = polled<{ prefixes: Prefix[] }>(api, "Prefixes", "/v1/prefixes", ({ prefixes }) =>
    table(["Prefix", "In force", "Secrets"], prefixes.map(drawPrefix), nothing),
  );
  if (prefix === null) return [list];
  const path = `/v1/releases?${new URLSearchParams({ prefix })}`;
  return [list, polled(api, `Releases of ${prefix || "all spaces"}`, path, drawProgress)];
}
