# Checkpoint transfer and the archive

## Checkpoints

A root of all state in the header would put encoding and hashing on the commit path. Each replica instead
hashes its snapshot in the background and signs the root. Two equal signatures include an honest one.

- A replica publishes a checkpoint only when its history is durable up to that height. Otherwise a power loss
  on all four could leave every replica with a checkpoint above batches that none of them stored.
- A download keeps requesting missing chunks from every peer, so a stalling peer causes a few duplicate
  chunks and no timeout.
- The first version paced the encoding together with the writes, to save memory. That was the wrong trade:
  execution copies every page that it changes while the snapshot exists. The snapshot is now encoded and
  dropped at once. The gain of this change alone was not measured.

One run of `qcx-lab bench --profile catch-up --rate 8000 --seconds 24 --checkpoint-interval 400000 --groups 1
--fault wipe`, with a debug build and a load average of 70 on 32 vCPUs: the 2,000,000-order checkpoint had
47 MB. The wiped replica logged that it voted 6.1 s after it started; the benchmark, which observes it from
outside, reported 10.7 s. It downloaded two checkpoints in a row, 1.3 s apart. Its history was complete when
the run ended, and passed the audit with the same counts as its peers'.

## Archive

Reading S3 on the history thread would let an outage of the archive stop appends, and then admission. An
archived read therefore fails with `WouldBlock` while a background task fetches the range, and lookups are
resumable. Empty local marker files list what is archived, so a restart needs no request to the archive.
Without them, an outage at start would look like a gap of the whole history.

One name per segment made restarts grow with history. The stores took 0.8 ms, 75 ms and 2.1 to 3.0 s to open
a directory of 100, 10,000 and 300,000 segments; the peak seals about 10,000 a day. One shared directory
listing would only divide that by five, and loading it in the background would still delay readiness. A
listing file now replaces 512 consecutive markers. Its name gives its heights, so it is read only at the
first lookup there. The same counts, archived, take 1, 2 and 8 ms. A new disk still lists the whole
archive once, in 5 s for 300,000 files.

Backup and restore were run once against moto's S3 server, and gave identical files. The archive uses the
same upload and read code, but has been run only against a directory.

## The archive's limits

Archived files are read through a cache of 64 MiB per group, and consecutive reads fetch up to 8 MiB ahead. History above the older checkpoint, and index files that are not final, stay local.
A node lists the archive at each start, after a read finds no file, and every hour, or less often if a listing takes over 18 s. A listing holds all names in memory while it runs.
A restart reads the name of every local file, at about 8 µs each: one per segment without an archive, and otherwise one per index partition, or about 25,000 after a year at peak.
