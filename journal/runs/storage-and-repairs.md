# An independent test of the last changes to format 9's storage, and of the repair commands

A tester who wrote none of the code had 50 minutes and three cores of a busy machine, just before format 9 was frozen.
There was one find, [each-step-waits-for-a-dark-address](../bugs/each-step-waits-for-a-dark-address.md), which is fixed.
