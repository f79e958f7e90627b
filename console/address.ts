// The URL's fragment names a view and a space.

export const address = (view: string, space: string) =>
  `#${new URLSearchParams({ view: view.toLowerCase(), space })}`;
