# Repeating a credited transfer reported an overflow

**Found** by a model-run review. While a shard's supply was within the transfer's amount of 2¹²⁸, the repetition was rejected with `overflow`. The client could not tell whether the first attempt had succeeded, and reported an unknown outcome.

**Cause.** The amount was checked before the proof, and before `transfer_already_credited` and `transfer_returned`.

**Fix.** Under rules version 6, the amount is checked last.

**Test.** The last assertion of `transfer_proof_is_bound_to_its_fields_and_survives_a_rejection`.
