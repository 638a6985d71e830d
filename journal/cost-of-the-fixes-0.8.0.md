# What the first fixes of 0.8.0 cost

`scripts/bench host --case cpu` and `scripts/bench workers --case one_worker`, in three alternating runs of 47c36822 (0.7.0) and deac1adf, on a 32-vCPU AMD EPYC VM.
**The VM was short of CPUs:** in each run of two minutes its vCPUs waited 149 to 708 s for the hypervisor, and longer in the runs of 0.7.0.

| | 0.7.0 | With the fixes |
|---|---|---|
| vCPUs' wait, s | 708, 625, 386 | 275, 385, 149 |
| A host's CPU time for a packet at 50,000/s, us | 6.83, 6.98, 7.07 | 7.85, 6.81, 6.97 |
| The VXLAN peer in the same runs | 6.72, 6.80, 6.73 | 6.38, 5.81, 6.34 |
| The same at 200,000/s | 2.40, 2.49, 2.67 | 2.46, 2.36, 2.65 |
| The peer | 2.23, 2.20, 2.05 | 1.82, 1.89, 2.02 |
| One worker's connections/s | 8,053, 6,433, 34,685 | 29,750, 20,698, 51,039 |

**The host.** Its own times overlap. But the peer, which has not changed, was faster in the runs with the fixes, so the median ratio to it rose from 1.03 to 1.17, and from 1.13 to 1.31 at the higher rate.
A cost of about 15% is thus possible, and these runs neither show nor exclude it. The candidates are three array lookups for a delivery, the test for a UDP packet's offloads, and the agent's checks of its devices.

**The worker.** These runs say nothing. The generator offered 10% to 86% of its load, slices changed roles in four of the six, and the rates follow the vCPUs' wait. A quiet machine gave 0.7.0 84,000.
[A paired comparison](worker-cost.md#what-the-fixes-cost) later showed that the fixes cost a worker 1.7% in user space.

## On a quiet machine

The same commands, on 47c36822 and 5f86d8f7. The vCPUs waited 0.3 to 8.4 s in a run.

| | 0.7.0 | With the fixes |
|---|---|---|
| A host's CPU time for a packet at 50,000/s, us | 3.90, 4.11, 3.73 | 4.48, 4.57, 3.99 |
| The VXLAN peer in the same runs | 3.86, 4.61, 4.20 | 3.48, 4.16, 4.35 |
| One worker's connections/s | 85,929, 84,664, 77,065 | 83,706, 73,688, 82,545 |

The worker's median is 2.5% lower, and within the range of 0.7.0. The host's is 15% higher again, and above that range, but the unchanged peer's runs spread by 30%.

One profile of each build on a busy machine explains about 3%, and I found no more. The agent's main thread, which now compares devices and filters every 200 ms, went from 0.15% to 0.5% of a CPU, which is 0.07 us for a packet at this rate.
The BPF programs went from about 17% to 19% of the receive threads' samples, though the two profiles fell on different rates. The rest is the kernel's. I changed nothing.
