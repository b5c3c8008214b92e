# Many teams across machines

## Question
On 32 cores one splitter has served 200,000 load viewers, but those relay nothing, and the machine holds only about three real teams.
Do 10,000 relaying viewers hold together on one splitter process across a network: mesh and bounded teams on shaped home links, with
20% attackers, churn, three etcd members, a cache, a server partition and a power loss? Does each team keep the promises by itself, and at what offload?
