# The main job on many machines

## Questions
One machine holds about six teams, has no real path between regions, and shares its CPU between servers and audience. So it cannot answer:

1. Do three regions, a core of three and a cache keep 99.9% of error-free seconds through a kickoff and three faults, when the audience is 10,000 and 50,000?
2. Which part of the servers grows faster than the audience? The forgers cause 3.3 bans a second in each team, and every node stores every ban.
3. What does a team cost the lab and its splitter on small machines, and so what do 200,000 need?
