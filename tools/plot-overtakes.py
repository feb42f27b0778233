#!/usr/bin/env python3
"""Plots the CSV output of `qcx-lab fairness`: plot-overtakes.py OUTPUT TITLE=FILE..."""

import csv
import sys

import matplotlib.pyplot as plt

output_path, *panels = sys.argv[1:]
figure, axes = plt.subplots(1, len(panels), figsize=(10, 3.6), sharey=True, squeeze=False)
for axis, panel in zip(axes[0], panels, strict=True):
    title, path = panel.rsplit("=", 1)
    with open(path, newline="") as file:
        rows = sorted(csv.DictReader(file), key=lambda row: int(row["gap_us"]))
    for adversary in sorted({row["adversary"] for row in rows}):
        series = [row for row in rows if row["adversary"] == adversary]
        rates = [100 * int(row["overtakes"]) / int(row["pairs"]) for row in series]
        axis.plot([int(row["gap_us"]) for row in series], rates, marker="o", label=adversary)
    axis.set(title=title, xlabel="B is sent this long after A (µs)")
    axis.grid(alpha=0.3)
    axis.legend(title="Operator 3")
axes[0][0].set_ylabel("B executes first (%)")
figure.savefig(output_path, dpi=90, bbox_inches="tight")
