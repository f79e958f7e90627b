import channels from "node:diagnostics_channel";
import { defaults } from "../platform.js";
import "./proxy.js";

defaults.channels = channels;

export * from "../index.js";
