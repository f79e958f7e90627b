"""Only type-checked. A needless `ignore` fails the check, so each marks a mistake that is caught."""

from tidewell import Accepted, AsyncClient, Client, Doc


async def both_clients_are_typed(blocking: Client, waiting: AsyncClient) -> list[Accepted | Doc]:
    blocking.post("p", "s", kye="k")  # type: ignore[call-arg]
    blocking.put("id", 1).upper()  # type: ignore[attr-defined]
    await waiting.put(1, 1)  # type: ignore[arg-type]
    return [blocking.post("p", "s", key="k"), await waiting.post("p", "s"), *blocking.docs("a/")]
