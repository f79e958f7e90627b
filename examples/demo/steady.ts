// Rows keep their places while the mouse is on their list, so that a click hits the row that it was meant for.
import { type PointerEvent, useEffect, useState } from "react";

const LOOK_MS = 100;

/** While they are held, a row that has gone stays, and new ones come only at the end. */
export function useSteadyRows<Row extends { id: string }>(newest: readonly Row[]) {
  const [held, setHeld] = useState<{ list: Element; rows: readonly Row[] }>();
  const list = held?.list;
  useEffect(() => {
    if (!list) return;
    const release = () => setHeld(undefined);
    // No event may tell that the mouse has left.
    const timer = setInterval(() => list.matches(":hover") || release(), LOOK_MS);
    addEventListener("keydown", release);
    return () => {
      clearInterval(timer);
      removeEventListener("keydown", release);
    };
  }, [list]);

  const current = new Map(newest.map((row) => [row.id, row]));
  const rows = held?.rows.map((row) => current.get(row.id) ?? row) ?? newest;
  const shown = new Set(rows);
  const further = newest.slice(newest.map((row) => shown.has(row)).lastIndexOf(true) + 1);
  if (held && (further.length > 0 || rows.some((row, at) => row !== held.rows[at])))
    setHeld({ ...held, rows: [...rows, ...further] });
  return {
    rows,
    hasGone: ({ id }: Row): boolean => !current.has(id),
    isPaused: newest.some((row) => !shown.has(row)),
    onPointerMove({ currentTarget, pointerType }: PointerEvent): void {
      if (!held && pointerType !== "touch") setHeld({ list: currentTarget, rows });
    },
  };
}
