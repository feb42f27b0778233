# Checks before release 0.4.0

Each section is by someone who ran that check, and names the commit that it covers.

## Simulator, model checks and planted bugs

## Records of real processes

## The upgrade from 0.3.0

## Review of the last changes
