# 10,080 viewers on 240 machines

## Question
At 8d62bb2 this audience collapsed: 72% and 91% error-free seconds, and 481 viewers with repeated packets ([the tables](where-the-time-goes-0.2.0.md)).
The scripts that reproduce the collapse with 100 viewers pass now. Does the same run pass, where the hosts' packet rates and CPU are the real limits?
One machine cannot answer that: the audience alone takes over 200 cores.

The run is made twice: with the overload control of bdec686, and with one sealer, edges and pushes.
