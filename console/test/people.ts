import { program } from "tidewell";

export default program({
  indexes: { byCity: { prefix: "people/", key: (it: { home: { city: string } }) => [it.home.city] } },
});
