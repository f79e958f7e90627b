// What ordinary handlers do. build/cold_blocks.rs runs it once, and packs the machine code that it reaches.
// Every document here is the same one, which that file makes.

const LIMIT = 100;

function need(ctx, id) {
  const found = ctx.get(id);
  if (!found || found === undefined) throw new Error(`there is no ${id}`);
  return found;
}

export default {
  on: {
    go(ctx, { name, number, large, list, absent = 1 }) {
      const item = need(ctx, ctx.config.name);
      const other = need(ctx, `items/${name}/${number}`);
      item.number += absent;
      item.large = (other.large * 3 + large - (number % 7)) >>> 0;
      item.added = other.absent?.name ?? Math.max(number++, 2);
      if (item.flag && item.name !== "" && number < LIMIT) ctx.set(name, item);
      ctx.set(name, { ...other, at: ctx.event.large, names: [name, null], long: other.long.name });
      for (const entry of list) item.list.push(entry);
      for (let at = 0; at < list.length; at++) list[at] = list[at] > 1;
      item.list.filter((entry) => typeof entry === "string").map((entry) => entry.length);
      list.forEach((entry, at) => {
        ctx.send(name, { entry, at }, at ? undefined : { key: name });
      });
      ctx.delete(name);
      return { count: ctx.index(name).count([name, number]), sum: item.number };
    },
  },
};
