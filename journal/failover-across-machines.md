# Failover across machines

## Question
On one machine, power loss is a SIGSTOP, a partition is a filter in our own code, and the MTU is loopback's. Do failover,
bans and delivery hold with real power loss, real partitions, etcd on separate disks and an MTU of 1,500?
