# An independent test of imports, failed values and outboxes with parts

The scripts are in [imports-and-outboxes](imports-and-outboxes). The test found [a third form of a double](../bugs/fast-time-hides-a-sent-write.md), and [CSV files that were imported wrongly](../bugs/csv-imports-wrong-rows.md).
