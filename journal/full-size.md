# The main job at the archive's size

## Question

One machine cannot run 30,000 volunteers at 40,000 reads a second ([swarm.md](swarm.md)). With default settings, what does a read wait for, which misses are the product's and which the hosts', and does the cluster recover from 2.5 times that rate by itself?
