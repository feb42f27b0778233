# Where each fact of the traders' manual belongs

## Problem

The ten pages for traders had 27,000 words. Each fix had added a sentence about its case, so the rule behind the cases was often missing:
the gateway's page had a table of refusals, but did not say what a refusal is. The pages also repeated `--help`, rustdoc and the OpenAPI
file, described four earlier rules versions, and had measurements of three releases.

## Options

| option | result |
| --- | --- |
| Shorten each sentence | Not tried. The sentences were already too dense, and every exception would stay. |
| One page for the gateway, market data and FIX | Not tried. They have three different readers. |
| Drop the schema, and point to the Rust types | Rejected. The test vectors and the Python types are generated from it, which makes them independent of the Rust encoder. |
| **A page states the rule, and each detail goes to the reference that its reader has open** | Chosen. |

| kind of fact | where it is now |
| --- | --- |
| Options and fields | `--help`, rustdoc, docstrings and `openapi.json` |
| The schema | `crates/qcx-protocol/schema.txt`. Its 2,150 words were moved, not cut. |
| The hashed state, the scan's steps, earlier rules versions | Doc comments in `state_root.rs`, the reference matcher and `capability.rs` |
| Tuning constants and the proofs behind an answer | The entry of that decision, such as [retries](client-retries.md#the-limits-of-retries) and [refusals](order-ids-per-shard.md#what-each-refusal-covers) |
| Measurements of earlier builds | The entry of that decision |

## What running the examples found

- The FIX page said to drop every report whose ExecID is known. Every status report has the ExecID 0, so a client that obeyed would drop the answer to
  each repeated request after the first.
- The OpenAPI file said that a transfer needs `can_withdraw`, `qcx genesis --help` that a shard can move only to a group of its own, and
  `qcx approve --help` that an approval cannot be revoked. None of that was true.
  A page can point to a reference only if somebody checks that reference too.

No reader other than the model that wrote the pages had tried them when this entry was written.
