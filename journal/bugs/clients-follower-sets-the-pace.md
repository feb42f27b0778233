# A follower could throttle or withhold a client's feeds

**Found** by a model-run test of the procedures. With one batch per reply, a follower kept a gateway from trading for 33 s. One that answered only pings
delayed each market update by 5 s.

**Cause.** Any progress sent the next lookup to the follower again, and only pongs measured it.

**Fix.** After a reply that is not full, the next lookup goes to a voter. A follower is not selected for 60 s once a lookup delivers a market update that
followed the subscription and is over 2 s old. Pushed updates are not judged by age, because a stall of the voters would then move every client to them at once.

**Cost.** The first withheld update still waits for a poll, and again after each 60 s. An honest follower whose replies are short shares the load with the
voters.

**Test.** `follower_that_truncates_its_replies_does_not_slow_a_feed` and `voters_replace_a_follower_that_answers_only_pings`.
