# A faulty operator could block its replacement

A model-run test with one faulty operator found it. That operator gave two others different rotations of its keys. Each key signed one change per epoch,
so no change could ever get three honest signatures.

## Options

| option | assessment |
| --- | --- |
| Let a key sign a second change | The faulty operator completes both. |
| Three signing passes for every change, as in PBFT | Needs no declaration, but triples the procedure and breaks every existing script. |
| **One pass, and a round only after a conflict** | Built. |

In a round, each operator signs a report: the round's number, its one target, and the undecided changes that the key has signed. From then on
the key signs only that target, until it joins a higher round. It signs the target only with all four reports, or with three if the operator declares
the fourth faulty, and only if no other change is in two of them.

## Safety

Assume that at most one operator is faulty or declared faulty. Every round in which an honest key signs then has all honest reports, and so one target.
Suppose two changes of one epoch were certified. Each has two honest signers. Take the round in which each got its second one, counting the first pass as round 0.
These rounds differ: in round 0 an honest key signs once and two quorums share one, and a later round has one target. Both signers of the earlier change signed it before they
joined the later round, so both reported it, and no honest key signed that round's target. This is a contradiction.

With one operator faulty or declared faulty, at most one change therefore has two honest signers, and the three honest operators can always complete it, or any change if there is none.
A round's number may not exceed the Unix time, so a faulty operator cannot exhaust the numbers.

## Cost

A second pass after a conflict. An honest operator that is declared faulty uses up the tolerated fault.
The test that found the bug runs only `sign`, so it still fails: without the others' reports, no signer can know that the first rotation is dead.

Tests: `conflicting_rotations_do_not_block_the_replacement_of_their_author`, `change_with_two_signatures_cannot_be_superseded`.

The original reproduction still fails, because it never runs `supersede`. A separate model-run test confirmed that it rejects a correct fix, and completed the replacement from the manual.
