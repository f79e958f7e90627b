# One budget for each node

A node's bounds on memory were mostly for one space, and a node has thousands. Now work takes its bytes from one budget, in `model::budget`.
