import { Client } from "tidewell";
import type Tracker from "../tracker.js";

// An application's server would sign the token once it knows the user. Here examples/run has done it.
const session: { url: string[]; user: string; token: string } = await (await fetch("session.json")).json();

export const { user } = session;
export const client = new Client({ url: session.url, space: "team", token: session.token });
export const tracker = client.program<typeof Tracker>("tracker");
