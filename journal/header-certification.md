# Collecting header signatures

## Problem

History stores each header with three signatures, so that one replica can serve a whole receipt. A group
commits about 1,000 blocks/s. Sending each signature at once would wake every execution thread three more
times per block, and verifying two of them singly costs 44 µs. At 37 µs per wake-up, that is an estimated
15% of a core, on the thread that limits throughput.

## Decision

Clients get signatures directly, so only history waits. Replicas broadcast and verify at most every 8 ms, in
batches. The cost is that certification lags execution by up to 16 ms plus the network delay. The eager
variant was not built.

A signature is pushed once and otherwise pulled by the replica that lacks it. Retransmission by the sender
needs acknowledgements and cannot reach heights that the sender holds only in history, as after all four
replicas restart with histories of different lengths. With pulling, three replicas complete 3,000 such
heights with fewer than 30 messages each
(`restart_of_all_replicas_completes_histories_of_different_lengths`).

## Options not taken

- Storing a header with fewer signatures once a descendant is certified. Its receipts would need the chain
  of headers. The parent links are used only in replay, where one comparison checks all replayed blocks.
- Signing a peer's old headers on the strength of that chain. It is needed only if a checkpoint can exist
  while no replica holds the certificates below it. Storing a snapshot only after its batch is certified
  prevents that with less code.

## What failed

The first version only ranked a liar's shares last. A liar that kept sending forged shares in the name of
the missing signers always left something to verify, so the replica never requested a lost honest signature
and its history stopped. `forged_shares_do_not_suppress_the_request_for_a_lost_signature` reproduced it. A
peer is now ignored for 1 s after an invalid signature. Ignoring it forever would stall certification once
that peer is repaired and another one fails.
