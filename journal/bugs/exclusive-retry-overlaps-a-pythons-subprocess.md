# A killed exclusive step's tool writes over its retry's result (open)

**Showed.** A step's Python ran a tool by `subprocess.run`, with its output in a log. The step was killed, its exclusive retry started at once, and the tool wrote on into the result. The script succeeded.

**Cause.** Cores are held by inherited descriptors, which `subprocess` closes.

**Fix.** None has been tried. It belongs with [the killed step](killed-step-under-timeout-writes-on.md).

**Test.** [A script](../../bugs/open/exclusive-retry-overlaps-a-pythons-subprocess).

**Found by.** An independent test of the last mends of 0.7.0. 0.6.0 has it too.
