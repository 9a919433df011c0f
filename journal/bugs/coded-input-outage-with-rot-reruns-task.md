# A task did not wait if four holders of a coded block were down and a fifth fragment was rotten

**Showed.** The attempt is thrown away every 30 s until a holder returns. The job then publishes the right answer.

**Cause.** `lacks_decoders` counts eight holders that are up, so the reader takes their refusal for overload and not for [an outage](coded-input-outage-reruns-task.md).

**Fix.** The reader no longer counts holders. A decoder that is busy or silent is part of the outage while any holder is down. A new refusal would not have covered paused holders, for whom the decoder is still waiting when the reader gives up.

**Cost.** If the holder of the very bytes is down, a task also waits for decoders that are only overloaded or out of its reach. That ends when the holder returns or is written off.

**Test.** `it_does_so_for_four_if_a_fifth_fragment_is_corrupt`.

**Found by.** An independent test of the fixes to blocks. `caa620de` has it too.
