# Stream trees

Backbone airtime limits the festival's bitrate, and it is proportional to the links in each feed's tree.

## Paths in offers

With the airtime controller, the smallest tree was no longer the best one: its trunks crossed the crowded centre, where airtime has the
highest price. Offers now carry their whole path, and a link's weight grows with its sender's busy time, price and queue utilization.
A pole takes the path to which its viewers add the least cost, and counts the layers that a path lacks four times.
The commit "Prototype stream trees on path vectors, prices and reported loss" has the variants behind environment variables; their
figures were not kept.

| | fewest links | path costs |
| --- | --- | --- |
| festival-1000, seeds 1 and 2, kbps | 2,002, 2,027 | 2,233, 2,227 |
| festival-full for 80 s without idle phones, kbps | 784, 881 | 915, 942 |
| the same, `custody_ack_ratio.all` | 0.86, 0.87 | 1.00, 1.00 |
| 12 generated sites with nodes, share of the half-busy roofline | 0.745 | 0.762 |

The sections below describe the earlier design.

## Gain

festival-1000, seeds 1-3, with an early forwarder:

| parents | `played_kbps.mean` | base frames delivered on the backbone | frames that collide |
| --- | --- | --- | --- |
| shortest paths | 625, 599, 628 | 3.90 M | 25% |
| offers and key-path exchange | 846, 846, 811 | 2.93 M | 22% |

## How small a tree can be

A central greedy Steiner heuristic on the same grid, mean links over 10 seeds, by the links that it may use:

| allowed parents | 20 viewers | 80 viewers |
| --- | --- | --- |
| one hop nearer to the origin | 66 | 152 |
| also equally near with a lower identifier | 58 | 125 |
| ties by distance to a landmark | 56 | 123 |
| ties by the number of nearer neighbours (kept) | 53 | 118 |
| nearer in metres (unknown to a node) | 52 | 118 |
| any neighbour | 48 | 105 |

With identifier ties, the distributed version reached 59 and 125 in `routing_bench`, the same as the central one. With the
kept order and noisy link weights it has 61 and 120, on other samples. In the scenario, that order and a higher
loss threshold together gave 875 to 883 kbps, which is within noise. The last 10% needs a separate loop-free order for
each stream, and would lose the alternates that make failover immediate. It was not built.

## Link weights

festival-1000 cut to 90 s. Runs of one setting differ by 5% or more, so only the direction is known.

| weight | early forwarder, 2 seeds | later forwarder, 3 seeds |
| --- | --- | --- |
| none | 823 | |
| 1 + 8 x busy² | 844 | |
| measured loss | 875-883 | 1,323 |
| loss and 1 + 3 x busy² (kept) | | 1,363 |
| loss and 1 + 8 x busy² | 939 | 1,295 |
| loss and 1 + 25 to 30 x busy² | 888 | 1,337 |

## What failed

- Offers that only expired by timeout outlived their tree by 4 s for each hop. Each hello now replaces the sender's list.
- With load weights, a pole's estimate through a neighbour with no offer looked like a saving, so offers never
  ended. A pole off the tree now only passes on offers that it has received.
- A hold time after each change left 11-41 parent changes in 20 s on trees of 10-20 viewers. Requiring the saving to last
  1-3 s cut that to 0-18. Loss weights raised it again to 13-44 in the benchmark, where all links are equal and the
  estimates are pure noise; they stay because real links differ.
