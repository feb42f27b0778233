# Committee changes

Receipts could already follow a chain of one-seat changes, but replicas assumed epoch 0.

## Options

Only the last was built. The others were rejected by reasoning, not by measurement.

1. **Reset consensus at an epoch boundary**, as DiemBFT does. It needs an end-of-epoch block, a new
   genesis QC and a handover of the arrival logs. That is unnecessary when three seats stay.
2. **Commit the change in a block, and accept both keys of the seat until a cutoff view.** This was the
   plan, on the argument that a seat with two keys is only the one tolerated fault. That argument spends
   the fault: {old, liar, A} and {new, liar, B} are two quorums with no honest member in common. Replicas
   also learn the cutoff at different times, so one can enter a view on a TC that the others refuse.
3. **Put the signer's epoch in each vote and timeout.** An honest signature then states which keys it may
   be combined with, and a certificate's validity depends only on its content. A block has at most one QC
   statement, so its header takes the epoch from there. Blocks and checkpoints are unchanged. The existing
   rejoin rule, plus "wait for a QC of the new epoch", keeps a successor out of its predecessor's views.

The cost of 3: the seat is absent from the submission until its successor votes, as in a restart.
Consensus does not choose between two certified changes of one epoch. It could not do so across groups
anyway, so `qcx committee sign` refuses a second change for an epoch.

## What the first design missed

- **Old headers can lose their quorum.** With one operator down, a rotation can leave an executed header
  with two signatures of its epoch, and certification is in height order. A later committee may now sign
  it. Accepting each seat's key from any epoch would be simpler, but would let three liars, each expelled
  in a different epoch, sign together.
- **Clients did not learn of that later committee**, because the header's epoch was known to them. The
  simulator caught a client accusing an honest node. Nodes now push `CommitteeChanged`, which also avoids
  every client reconnecting at once.
- **A client with only the genesis could not connect after four rotations**, because it pinned TLS keys in
  the handshake. It now checks the key after reading `Welcome`, before it sends anything.
- **A retired node must not adopt its own retirement.** A replica does not verify its own vote, so it would
  store an invalid QC on the disk that it keeps. It halts instead.

## Transfers

- Shards can list different assets under one ID, so a transfer could convert assets. The debit's outcome now
  carries the name. Requiring equal IDs too would strand the debit forever, so the credit is by name.
- Three keys of any past committee could forge a credit. A grace period after each change would leave a
  window and needs new state. Requiring two still-current signers needs neither, and a genuine proof always
  survives one change. Custodians, who can already deposit, approve older proofs.
- A proof first held every change since genesis, about 300 bytes each, so near 100 changes it exceeded the
  32 KiB request limit and the debit was lost. It now names an epoch, and is under 1 KiB after 150 changes.
  The chain up to a block's epoch is equal on all replicas, so it needs no new event or snapshot field.
  Carrying only the changes that the destination lacks was rejected: it needs the fork check again, and
  only saves a retry while two groups are in different epochs.
- [Retired keys](retired-keys.md) covers receipts, backfill and catch-up.

## Two lost disks

Every quorum contains a survivor, so two honest survivors know every committed block. The normal rejoin
waits for a QC above C + 2, which two replicas cannot form. After `qcx recover`, one replica instead times
out through C + 2 without voting. The authorization is a file that the next start deletes; a flag or a
setting would stay in a unit file and weaken a later rejoin.

## Measurements

`qcx-lab procedure NAME --rate 1000 --accounts 40 --resting-orders 200 --clients 4 --threads 1`, one run
each, development build, on a busy shared machine. No run had a violation or a refused event.

| procedure | duration | longest wait for a receipt |
| --- | --- | --- |
| rolling restart of four nodes | 4.5 s | 229 ms |
| move of one group to four new nodes | 3.6 s | 36 ms |
| change of all four seats | 7.8 s | 433 ms |
| two lost disks | 1.2 s | 807 ms |

The first archive test counted `Execution::is_resubmission`, and saw 99 of 100 once, and 96 to 98 when the
original events were sent in larger batches. One lookup returns a whole leaf, which also completes the
other in-flight events of that leaf before their duplicate notice arrives, so the flag was false for
an original receipt. An outcome lookup no longer completes events in flight, and the test checks both
the flag and that each receipt's height is an archived one.
