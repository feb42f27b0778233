# A partly applied plan outranked an intact disk

A model-run test of the fixed procedures saw it once. One operator applied a plan, and the others abandoned it because an intact disk had come back. The next plan
selected the first one's anchor for its later epoch, and advised overwriting that disk.

An operator cannot know whether another has applied a plan, so `abandon` cannot refuse. The next plan does: a tip of an earlier epoch at or above the surviving
view or height is on another chain. The error names both choices.

Test: `partly_applied_plan_does_not_outrank_an_intact_disk`.
