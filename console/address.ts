// The URL's fragment names a view and a space.

/** The node's own URL. A proxy may serve it under a path. */
export const nodeUrl = () => location.origin + location.pathname.replace(/\/(console\/?)?$/, "");

export const address = (view: string, space: string, more: Record<string, string> = {}) =>
  `#${new URLSearchParams({ view: view.toLowerCase(), space, ...more })}`;
