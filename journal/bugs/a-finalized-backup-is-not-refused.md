# A finalized cluster's backup is not refused

**Open.** **Found by** the developer of the tenants' fixes, from reading. A restore refuses rows whose first byte is above the cluster's version. Version 5 only adds variants and families, so its rows still begin with 4, and pass.
If that cluster then goes back to 0.4.0, pending farewells and a later tenant's effects do not decode.

No fix was tried. A backup's header of each space could begin with the cluster's version, in a continuous backup's replay too.
