# CI's schedule

CI took 52 minutes, with most cores idle for most of them. It now runs its jobs side by side: see the head of `.ci/schedule/main.go`.
