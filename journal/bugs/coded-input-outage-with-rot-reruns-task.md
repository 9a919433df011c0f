# A task does not wait if four holders of a coded block are down and a fifth fragment is rotten (open)

**Showed.** The attempt is thrown away every 30 s until a holder returns. The job then publishes the right answer.

**Cause.** `lacks_decoders` counts eight holders that are up, so the reader takes their refusal for overload and not for [an outage](coded-input-outage-reruns-task.md).

**Fix.** None has been tried. A decoder could say that it lacks sources, in place of `Busy`.

**Test.** `bugs/open/coded-input-outage-with-rot-reruns-task`.

**Found by.** An independent test of the fixes to blocks. `caa620de` has it too.
