# Run times per task

All tasks of a class had one estimate, so a large sample or a long interval started whenever the serial order reached it.
The goal was a geometric mean of 0.9 of 0.3.0's makespan on random pipelines and traces. It was missed: with the first
timeline planner and these changes, the simulator gives 1.00 on 100 new random pipelines and on 34 trace cases.

## How much there is to gain

| Run times, on 60 random pipelines and the traces | Random | Traces |
|---|--:|--:|
| The class's mean | 0.985 | 0.998 |
| The true `--sleep-ms` of each task | 0.924 | 0.981 |
| The same, with a path margin of 30 in place of 4 | 0.917 | 0.979 |

So exact run times would not reach the goal, and in random pipelines most of their variance is independent noise. Slots
that idle while some task is ready are 5% of all slot time there: 2.2% beside runnable tasks of other workers, 1.9% for
downloads and 0.8% in gaps too narrow for a task. The rest of the distance to the bound is barriers that wait for one long
task, often on a slow worker.

## The model

A ridge regression predicts the logarithm of a run time, less its class's mean. The features are the same residual of the
task's ancestors, of its group and of the other tasks with each of its axis values, and the residual of its producers'
output sizes. Each class has coefficients that are shrunk towards the job's, and those towards a prior.

One pipeline's makespan changes by several percent with any change of policy. So each pair of runs drew every switch at random
and then inverted all, and a least-squares fit gave each switch's effect. Two such experiments ran, on different seeds.

| Change of the makespan on random pipelines, in percent | 563 pairs, ±0.3 | 268 pairs, ±0.55 | Kept |
|---|--:|--:|---|
| The regression | -1.7 | -0.6 | Yes |
| An attempt that overruns its estimate counts as a sample | -0.7 | -0.3 | Yes |
| The remaining time of an attempt follows its class's variance, in place of 0.4 of the elapsed time | | -0.1 | Yes, for the ETA |
| A path margin of 16 | -0.9 | | No: it breaks up groups, and compute moved 0.456 bytes per byte in place of 0.425 |
| Workers' slowdowns from the regression's errors | +0.1 | | No |
| Less trust in those slowdowns | -0.6 | 0.0 | No |

The generated jobs are JSON Lines and have no axes, so only a unit test covers that feature.

## What went wrong

- In the event loop, a refresh with the regression took 30 to 42 ms with 200,000 tasks. It now runs in the background, and the
  longest turn of that job on 400 simulated workers is 30 ms, against 32 ms in 0.3.0.
- Without bounds on the coefficients, an interval that took 10 times as long was predicted at 26 times. A task's own sample
  is left out of its features, which makes the mean of its sample's other tasks correlate negatively with it.
- Repeating the regression only when the samples had grown by a quarter missed the last task before a barrier, which is
  the likeliest to be large. The end of a step now triggers it too.
