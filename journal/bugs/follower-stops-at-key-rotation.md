# A follower stopped when its only source rotated its keys

**Found** by a model-run test of the procedures.

**Cause.** A follower learns committee changes from its sources, and its TLS handshake accepted only the key that it knew.

**Fix.** It completes the handshake with any key. A session with an unknown key carries no group: the follower sends one probe, takes only the reply's certified changes, and disconnects. They pass the same check for a disaster recovery as any others.

**Cost.** An impostor at a source's address learns the follower's public key, groups and epoch.

**Test.** `follower_of_one_source_learns_the_new_keys_of_that_source`.
