# One overload controller that admits bursts

## Problem

On a quiet 32-core machine, `crash` had over 1% of its events refused, although its backlog would have drained within a second.
Shedding began when the backlog divided by the drain rate had exceeded 280 ms for 100 ms. A crash starts with sweeps, each one event with thousands of fills,
so the measured drain rate is at its lowest exactly then. An earlier attempt that [only raised the limit to 800 ms](ordering-under-load.md#later-attempts) probably failed for that reason.

The delay limit had also collected rules that corrected each other: three states with an entry and an exit time, a drain rate per busy time, a learned base delay with a
growth rate, a cap and a margin, the time since a stall, and a share of relayed events that ordering estimated with five more averages. A step of the network delay still counted as an overload.

## Design

Most of those rules answered one question: is the drain rate the capacity yet? It is once a queue has stood for a while. So the controller has one state, the time for which a queue has stood.
Below 0.8 s it sheds nothing, then it tolerates 720 ms, and by 3 s it is at the sustained target. The delay in transit is five measured round trips, and is not learned from the batches.
The controller needs no clock of another machine and no batch's age.

Each rule was switched off in turn, against the closed-loop tests in `frontend/overload/tests.rs`.

| rule | what detects its removal |
| --- | --- |
| No shedding in the first 0.8 s | the crash, the burst after an idle period, the stall, the slower network |
| The burst's further delay | the crash |
| That delay ends | both sustained overloads |
| A batch counts 60 ms at most | the slower network, before its round trip is measured |
| Five round trips | the slower network, and the overload on a slow network |
| A second without a batch resets the state | the burst that follows an overload and an idle period |
| No queue below 2,000 events | slow commits of a light load |
| The threshold's floor | light senders at the start of an overload, and in a brief slowdown |
| The floor falls | 3,000 equal senders |
| The threshold's bounded rise | No model test, because the model's senders have no queue. [Real processes](admission-control.md#real-processes) refused 18 to 40% of the light events without it. |
| Reduced sizes after a restart | [The restart at peak](restart-time.md#steps); not measured again. |

In the model, the longest queue at the start of twice the capacity is 0.9 s, and light senders lose nothing. That is the price: an overload's first second cannot be told from a burst.
In the simulator, a step of the one-way delay from 30 to 230 ms now causes no refusal in 16 seeds.

## Real processes

These runs used 32 AMD vCPUs without AVX-512, 300,000 resting orders and 8,000 accounts. The former rules were not run beside them.

- Six runs of `crash` at 200,000 events/s refused nothing. The longest waits were 299, 334, 391, 392 and 589 ms, and 723 ms with 18% steal time.
- Two runs of `overload` offered 1,600,000 events/s for 4 s. Goodput was 1,019,000/s, and 844,000/s with 2.7% steal time. Within 1 s, 99.8% and 98.7% of the cancels had a receipt,
  as had 99.7% and 96.8% of the events of accounts with 10 to 100 events/s. That machine's capacity was not measured.

## Options

| option | result |
| --- | --- |
| No shedding in the first 0.5 s | The model's crash, with 0.4 s of sweeps, was shed. The estimate of the delay was then about 1 s, and the real one 0.4 s. |
| A proportional and integral controller | Rejected by analysis. All replicas queue the union of what they admit, so the fastest would hold its target, and the others' integrals would grow until they refuse everything. |
| The exact threshold from a histogram of scores | Rejected by analysis. Each frontend sees other connections, so the thresholds would differ. |
| Only the queue in front of execution, which excludes the network | Rejected by analysis. It misses an overload of ordering, in which requests expire before the size limits apply on a small machine. |
| The latest round trip instead of the sustained one | Rejected by analysis. An overloaded ordering thread answers probes late, which would hide its own queue. |
| A minimum backlog of 20,000 events instead of the round trips | It would pass the simulator's test at 2,000 events/s, and fail at higher rates. |
