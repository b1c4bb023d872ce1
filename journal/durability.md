# Durability in the repair decision

## Problem

The policy of b2fc85d priced only unreachable time. Where peers are online two thirds of the time, five or six copies keep a file
reachable, so departures destroyed more copies than repair made. In simulations, files sank from 8 copies to between 5.5 and 7 within a year.

## Seeds and populations

This split was committed before any tuning.

| | Generator seeds | Populations |
| --- | --- | --- |
| Tuning | 101 to 104 | `tiered` (56% online), `online-70`, `bimodal`, and Weibull lifetimes of shape 0.7 |
| Held out | 11, 12 and 13 | Also `slow`, `online-65`, `online-75`, `heavy-tailed` (shape 0.58), `capped`, and the four named traces |
