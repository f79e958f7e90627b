export type * from "./context.js";
export * from "./program.js";
