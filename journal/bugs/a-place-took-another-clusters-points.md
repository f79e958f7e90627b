# A place took another cluster's points

**Found by** a tester of backups. Once `manifest.json` was lost, an empty cluster at the old address took the place over, and `--keep` deleted the real points. And when a path had been given to a new cluster, the old one's follower added a point that outranked the new ones and could not be read.

**Cause.** The manifest was checked only for whole points, and any place without one counted as free.

**Fix.** It is checked before each point. A missing one is written again only if the place has no points, the command has seen it name this cluster, or the cluster's logs go on from the last point. A single backup refuses a place with points. A follower whose last point is gone gives way to any that has written since.

**Cost.** One more small read for each point. Naming the cluster in each point was not done, since 0.4.0 could not read such points.

**Tests.** `a_lost_manifest_is_written_again_but_only_for_the_cluster_of_the_points`, `a_follower_adds_nothing_to_a_place_…`, `a_follower_gives_way_to_one_…` and `a_follower_whose_listing_fails_…`.
