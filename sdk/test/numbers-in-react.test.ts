import assert from "node:assert/strict";
import { test } from "node:test";
import { createElement, type ReactNode } from "react";
import { renderToString } from "react-dom/server";
import { ExactNumber } from "tidewell";

test("React shows a number that would be rounded, as it was written", () => {
  const price = new ExactNumber("0.10000000000000001") as unknown as ReactNode;
  assert.equal(renderToString(createElement("p", {}, price)), "<p>0.10000000000000001</p>");
});
