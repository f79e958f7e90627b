import "./proxy.js";

export * from "../server.js";
