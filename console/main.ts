// The frame: signing in, choosing a space and a view. The URL's fragment holds both choices.
import { address, nodeUrl } from "./address.js";
import { Api, followNode } from "./api.js";
import { cluster, followMembers } from "./cluster.js";
import { documents } from "./documents.js";
import { button, code, empty, form, h } from "./dom.js";
import { causes } from "./events.js";
import { failures } from "./failures.js";
import { feeds } from "./feeds.js";
import { logs } from "./logs.js";
import { overview } from "./overview.js";
import { programs } from "./programs.js";
import { noteAnswer, notice } from "./reach.js";
import { releases } from "./releases.js";
import { spaces } from "./spaces.js";
import { topSpaces, usage } from "./usage.js";
import { followTenant, type View } from "./view.js";

const SPACE_VIEWS = {
  Overview: overview,
  Documents: documents,
  Programs: programs,
  Logs: logs,
  Failures: failures,
  Causes: causes,
  Usage: usage,
};
const VIEWS: [string, View][] = Object.entries({
  Spaces: spaces,
  Ranking: topSpaces,
  Releases: releases,
  Cluster: cluster,
  Feeds: feeds,
  ...SPACE_VIEWS,
});
/** Names go into paths, where `.` or `..` would lead somewhere else. */
const NAME = /^\w[\w.-]*$/;
const TOKEN_KEY = "tidewell-token";

let leaving = new AbortController();

const brand = () => h("h1", {}, h("img", { src: `${nodeUrl()}/console/icon.svg`, alt: "" }), "tidewell");

/** A token in the fragment moves to the tab's storage, so that a copied address does not hold it. */
function readAddress(): URLSearchParams {
  const place = new URLSearchParams(location.hash.slice(1));
  const token = place.get("token");
  if (token) {
    sessionStorage.setItem(TOKEN_KEY, token);
    place.delete("token");
    history.replaceState(null, "", `#${place}`);
  }
  return place;
}

/** These only pick a first view: the node checks the token. */
function claimsOf(token: string): { space?: string; can?: unknown } {
  try {
    return { ...JSON.parse(atob((token.split(".")[1] ?? "").replaceAll("-", "+").replaceAll("_", "/"))) };
  } catch {
    return {};
  }
}

const spaceOf = (token: string) => claimsOf(token).space;

function firstView(token: string): [string, View] {
  const { space, can } = claimsOf(token);
  const has = (right: string) => Array.isArray(can) && can.some((it) => `${it}`.split(":")[0] === right);
  if (!space) return ["Spaces", spaces];
  if (!has("operate") && has("read")) return ["Documents", documents];
  return !has("operate") && has("deploy") ? ["Programs", programs] : ["Overview", overview];
}

function signIn() {
  const input = h("input", { type: "password", required: "", autofocus: "", autocomplete: "off" });
  const submit = () => {
    sessionStorage.setItem(TOKEN_KEY, input.value.trim());
    render();
  };
  return h(
    "main",
    { class: "sign-in" },
    brand(),
    form(submit, h("label", {}, "Token", input), h("button", { class: "primary" }, "Sign in")),
    h("p", { class: "muted" }, code("tidewell token --admin"), " prints one. It stays in this tab."),
  );
}

function signOut() {
  sessionStorage.removeItem(TOKEN_KEY);
  noteAnswer();
  render();
}

function navigation(current: string, space: string) {
  const link = (name: string) =>
    h("a", { href: address(name, space), "aria-current": name === current ? "page" : "false" }, name);
  const input = h("input", { value: space, placeholder: "Name, then Enter", spellcheck: "false" });
  const choose = () => {
    location.hash = address(current in SPACE_VIEWS ? current : "Overview", input.value.trim());
  };
  const chooser = form(choose, h("label", {}, "Space", input));
  const links = Object.keys(SPACE_VIEWS).map(link);
  return h(
    "nav",
    {},
    brand(),
    link("Spaces"),
    link("Ranking"),
    link("Releases"),
    link("Cluster"),
    link("Feeds"),
    chooser,
    ...links,
    button("Sign out", signOut),
  );
}

function render(): void {
  leaving.abort();
  leaving = new AbortController();
  const place = readAddress();
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (!token) {
    document.body.replaceChildren(signIn());
    return;
  }
  const space = place.get("space") || spaceOf(token) || "";
  const wanted = VIEWS.find(([name]) => name.toLowerCase() === place.get("view"));
  const [name, view] = wanted ?? firstView(token);
  const [api, path] = [new Api(token, leaving.signal), `/v1/spaces/${space}`];
  if (name in SPACE_VIEWS && NAME.test(space) && !spaceOf(token)) void followTenant(api, path, render);
  if (!spaceOf(token) && name !== "Cluster") void followMembers(api);
  void followNode(api);
  const panels =
    name in SPACE_VIEWS && !NAME.test(space)
      ? [empty(space ? `"${space}" is not the name of a space.` : "Type the name of a space to look at.")]
      : view(api, path, space);
  document.title = `${name} · tidewell`;
  document.body.replaceChildren(navigation(name, space), h("main", {}, ...panels), notice);
}

addEventListener("hashchange", render);
addEventListener("signout", signOut);
render();
