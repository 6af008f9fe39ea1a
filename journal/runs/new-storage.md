# An independent test of the storage of format 9

A tester who wrote none of the code had half an hour and four cores of a busy machine, at commit d56f9dc6. All runs used real nodes in format 9, and each ran once.
**No run lost confirmed data, gave a wrong answer or kept erased text past `erase-within`.** There were two finds:

- [dead-photos-keep-their-room](../bugs/dead-photos-keep-their-room.md), which is open.
- [dev-raises-erase-within](../bugs/dev-raises-erase-within.md), which is fixed.
