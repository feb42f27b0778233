# Followers

**Problem.** Market data, lookups, audits and exports all loaded the voters, and an auditor needed an operator's files. A new operator copied the history only after the old seat was retired,
so for days the venue had one copy fewer, and could replace no other disk.

## What a follower runs

| option | result |
| --- | --- |
| A fifth consensus participant without a vote, like etcd's learner | Ordering indexes everything by four seats, and a follower would receive segments, proposals and votes that it does not need. |
| A mirror of the history files that executes nothing | Cheapest, but it cannot tell which key may read an account, because that is engine state. It would also have no checkpoints for an audit or for a successor. |
| The voter's stages, with another stage in place of ordering | Chosen. `Following` verifies records and repeats the merge. Execution compares its header with the certified one instead of signing. History, lookups, checkpoints, the archive and the backup are unchanged. |

So a successor's directory is that of a voter without a write-ahead log, and it takes its seat by the existing rejoin. No voting rule changed.
A restart reads its own records through the same verification as a source's. A second path for local replay would have saved a few seconds of signature checks, and could have reached execution without certificates.

## The stream

| option | result |
| --- | --- |
| One source at a time, with failover | A third of the bandwidth. But a source that trickles is hard to tell from an idle venue, because the other sources' heights are unproven too. Each rule that I tried let one liar stall the follower for part of the time. |
| Every source sends every batch, and the first copy counts | Chosen. There is no failover to get wrong. Each source sends its records as they are stored, 25 MB/s at peak, and duplicates are dropped before they are decoded. |

The backfill already divides old history among the sources. A follower counts as current by the second highest height that they report, which one liar cannot raise, and a source reports none while it does not serve clients itself.

A source gives each follower its own instances of the servers that answer peers, so a follower shares no queue or rate with a voter. Its messages have one entry point, which ignores everything but requests.

**Checkpoints.** A download needs two signers of one height, and under heavy load the operators take their checkpoints at different heights. So a follower's request suspends that staggering for a second, as an absent peer does.
With one source, there is no second signer. Such a follower accepts one, because its clients verify everything and the next header exposes wrong books or balances. Other wrong state could surface later,
in a voter, so a follower that will take a seat must have two sources.

**Disaster recovery.** A follower can hold certified batches that a recovery abandons. If it learned the recovery's key changes from a source, it would install a checkpoint of the new chain above them.
So it halts at three changes after its last batch, and reads `committee.toml` only at its start, where the node's existing checks apply.

## Clients

A follower signs nothing, so it cannot answer a read or prove an absence. It is outside the client's tables of sessions and quorums, and gets only the first attempt of a lookup and the market subscriptions.
It answers pings only while it is current. That one signal covers a paused process, a dead link and a lagging follower, and needed no new message.
Clients switch within 1.5 s. A follower that answers pings but withholds updates delays them until the client's next poll of that feed at the voters.

A login names an operator and a challenge, so a follower could have relayed a voter's challenge and logged in there as its client. The login to a follower signs a hash of the challenge and the follower's key instead.

Authorization is in `followers.toml`, not in the topology: operators copy that file from each other, and nothing in it is trusted.

**Not built.** Live account feeds stay with the voters, because they share the login that brings a client its receipts.

**Measured once,** in a release build on an overloaded machine: in `qcx-lab procedure replace-operators` at 40,000 events/s, the follower was ready 7.1 s after its first start and 1.9 s after a crash. Its delay behind the voters was not measured.

## The continuous export

Kafka and PostgreSQL sinks would each need a client library and credentials. Files named by their heights load into either with existing tools. The range is saved before its files are published, so a crash repeats a file exactly instead of overlapping it.
