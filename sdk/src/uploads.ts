// A browser has six connections to a node. If uploads took them all, no probe could show that the node lives.
import type { Nodes } from "./nodes.js";
import type { Stop } from "./timing.js";

const UPLOADS_TO_A_NODE = 4;

/** By node. All of a page's clients share its connections. */
const underWay = new Map<string, number>();
const waiting = new Set<() => boolean>();

export interface Place {
  url: string;
  leave(): void;
}

/** Waits for a place at whichever node is then the current one. */
export function placeForUpload(nodes: Nodes, stop: Stop): Promise<Place> {
  return new Promise((resolve, reject) => {
    const enter = () => {
      const url = nodes.current;
      const count = (step: number) => underWay.set(url, (underWay.get(url) ?? 0) + step);
      if (underWay.get(url) === UPLOADS_TO_A_NODE) return false;
      count(1);
      let hasLeft = false;
      const leave = () => {
        if (hasLeft) return;
        hasLeft = true;
        count(-1);
        // By then a node that has failed this upload has been left.
        setTimeout(admit);
      };
      resolve({ url, leave });
      return true;
    };
    stop.listener = (reason) => waiting.delete(enter) && reject(reason);
    waiting.add(enter);
    admit();
  });
}

function admit(): void {
  for (const enter of waiting) if (enter()) waiting.delete(enter);
}
