# Command line: retries, approvals and local processes

## A repeated command must not move money twice

A shell user repeats a command that failed. The engine deduplicates by ID, so the question is where a
default ID comes from.

| option | why not, or why |
| --- | --- |
| Highest used ID + 1 | Costs a verified read, needs the read scope, and two concurrent commands pick the same ID. |
| Random 64 bits | The deduplication floor follows the largest IDs, so most later IDs would fall below it. |
| Unix time in µs (chosen) | Increasing, needs no read, and is below 2^53, so `jq` and JavaScript keep it exact. |

The user must learn the ID before a crash: `withdraw` and `transfer` print it before sending, and every
other event prints it after 500 ms without a receipt. Rejected (3), unknown (4), provably not executed (6)
and "ID used for other content" (7) have separate exit codes, because a script must react differently to
each. The receipt's directory is tested before sending, and a later failure to write it exits 4, not 1.
A transfer's errors never show the ID of its credit half: repeating the command with that ID would debit again.

## IDs of new listings

The first design gave a new asset the next free ID. Review showed that two proposals written before either
executes get the same ID. If they go to different shards, both succeed, and a transfer, which names
its asset only by ID, converts one asset into the other. The default is now a 32-bit hash of the name,
checked against all shards' listings. The shards cannot enforce this; administrators who pass
`--asset-id` or use the SDK must keep IDs unique.

## One client layer

The commands were first written on `ClientCore` and `Driver`, in one thread. That duplicated the SDK's name
resolution, paging and transfer logic, so they moved to `Client`. Running each command in a fresh process
then found an SDK bug: an account read failed unless the key had already submitted something.

## Local node processes

- `PR_SET_PDEATHSIG` fires when the spawning thread exits, not the process, so one long-lived thread spawns
  all attached nodes. A pipe that the node watches was not used: a paused node cannot read it. After SIGKILL
  of `qcx demo`, all four nodes had exited at the check 0.5 s later; only the temporary directory remains.
- A node holds a lock on its PID file. The lock ends with the process, so
  `cluster down` never signals a process that reused the ID, including after a reboot. At first the
  launcher took the lock and passed the descriptor on. A test failed on an overloaded machine: a child that
  another thread has forked holds a copy until its `exec`, so a dead node can look alive. The child now
  opens and locks the file itself.
- Binding port 0 and releasing it races with parallel tests and, while a node is down, with outgoing
  connections. Ports come from outside the ephemeral range, and a UDP socket with the same number is the lock.

## First use by a second reader

The manual's commands for a trader, a gateway, both clients and four independent operators were run on one machine,
and `qcx` was installed from a git URL and from `cargo package` archives. The systemd installation was not run.

| finding | fix |
| --- | --- |
| `cargo package` failed, because path dependencies had no version. | They have one. |
| `qcx init` gave every node status port 7102, so three of four nodes on one machine exited. | The port follows the node's other two. |
| A file name in place of a public key gave "Odd number of digits". | The error names the expected form. |
| A venue or an operator could have an empty name. | The genesis is refused. |
| An installation outside a clone ignores `.cargo/config.toml`. `qcx balance` then took 66 to 76 ms. | The manual names the variable. |
