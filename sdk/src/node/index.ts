import "./proxy.js";

export * from "../index.js";
