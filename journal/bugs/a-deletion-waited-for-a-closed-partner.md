# A deletion waited for a closed partner

**Found by** the developer of [farewells](effects-crossed-from-one-tenant-to-the-next.md). While an interrupted `restore --space` left a shared space closed, no space that it had ever sent to could be deleted.

**Cause.** A closed space refused all deliveries, farewells too.

**Fix.** It takes farewells and inquiries. They touch only its marks and notes, which such a restore leaves alone. Real effects still wait, and so does a space of a whole restore, which has no header yet.

**Test.** `a_deletion_does_not_wait_for_a_partner_that_a_restore_has_closed`.
