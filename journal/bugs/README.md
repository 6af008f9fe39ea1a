# Bugs since 1.0.0

One page for each: who found it, how it showed, its cause, the fix with its cost, and the test. [The known issues](../../docs/known-issues.md) have the open ones in a user's words.
Older bugs are in [the journal's index](../README.md#bugs).

## Open

- [backup-lags-while-images-are-renewed](backup-lags-while-images-are-renewed.md)
- [busy-scanners-catch-up-late](busy-scanners-catch-up-late.md)
- [called-off-refill-bars-a-spare-node](called-off-refill-bars-a-spare-node.md)
- [cancels-to-dead-shards-hold-a-sound-one](cancels-to-dead-shards-hold-a-sound-one.md)
- [cold-page-reads-every-table](cold-page-reads-every-table.md)
- [death-in-a-growth-leaves-no-keepers](death-in-a-growth-leaves-no-keepers.md)
- [id-reused-on-another-shard](id-reused-on-another-shard.md)
- [idle-node-feeds-its-ballast-to-a-writer](idle-node-feeds-its-ballast-to-a-writer.md)
- [lost-nodes-started-on-fast-clocks](lost-nodes-started-on-fast-clocks.md)
- [most-keepers-gone-before-a-change](most-keepers-gone-before-a-change.md)
- [moving-load-overtakes-after-an-outage](moving-load-overtakes-after-an-outage.md)
- [new-keys-strand-a-consumer](new-keys-strand-a-consumer.md)
- [overload-loses-goodput](overload-loses-goodput.md)
- [ownerless-shard-puts-off-deadlines](ownerless-shard-puts-off-deadlines.md)
- [paced-median-is-late](paced-median-is-late.md)
- [part-passes-an-earlier-write](part-passes-an-earlier-write.md)
- [paused-node-holds-http-clients](paused-node-holds-http-clients.md)
- [real-disks-wait-for-each-other](real-disks-wait-for-each-other.md)
- [reboot-during-rebuild-stops-shards](reboot-during-rebuild-stops-shards.md)
- [reboot-without-a-region-sinks-the-rate](reboot-without-a-region-sinks-the-rate.md)
- [recovery-on-mended-clocks](recovery-on-mended-clocks.md)
- [restore-of-mended-clocks](restore-of-mended-clocks.md)
- [restore-on-slow-clocks](restore-on-slow-clocks.md)
- [restored-old-outbox-misses-a-second-id](restored-old-outbox-misses-a-second-id.md)
- [root-takes-the-ballast](root-takes-the-ballast.md)
- [running-copy-stops-real-nodes](running-copy-stops-real-nodes.md)
- [slow-heir-commits-a-part-late](slow-heir-commits-a-part-late.md)
- [slow-heir-puts-off-deadlines](slow-heir-puts-off-deadlines.md)
- [slow-link-puts-off-deadlines](slow-link-puts-off-deadlines.md)
- [small-log-overtakes-a-quick-consumer](small-log-overtakes-a-quick-consumer.md)
- [starved-nodes-start-slowly](starved-nodes-start-slowly.md)
- [sweep-misses-limits](sweep-misses-limits.md)
- [thin-route-is-braided](thin-route-is-braided.md)
- [two-bad-disks-lose-a-write](two-bad-disks-lose-a-write.md)
- [upgraded-record-loses-sound-events](upgraded-record-loses-sound-events.md)
- [waiting-writes-take-the-last-places](waiting-writes-take-the-last-places.md)
- [write-takes-more-bytes](write-takes-more-bytes.md)
- [wrong-names-outlast-a-cut](wrong-names-outlast-a-cut.md)

## Fixed in part

- [burst-livelocks-a-hot-part](burst-livelocks-a-hot-part.md)
- [burst-passes-the-reserve](burst-passes-the-reserve.md)
- [catalog-forgets-an-edit](catalog-forgets-an-edit.md)
- [clients-leave-a-cluster-that-answers](clients-leave-a-cluster-that-answers.md)
- [collector-keeps-an-overload-going](collector-keeps-an-overload-going.md)
- [copied-events-are-not-holes](copied-events-are-not-holes.md)
- [copy-follows-a-spared-voter](copy-follows-a-spared-voter.md)
- [copy-meets-only-new-disks](copy-meets-only-new-disks.md)
- [cut-after-a-leap-without-a-lineage](cut-after-a-leap-without-a-lineage.md)
- [cut-after-a-small-leap](cut-after-a-small-leap.md)
- [dead-joiners-take-the-keepers](dead-joiners-take-the-keepers.md)
- [do-without-gives-up-a-paused-witness](do-without-gives-up-a-paused-witness.md)
- [drill-loses-its-room](drill-loses-its-room.md)
- [early-clock-expires-young-write](early-clock-expires-young-write.md)
- [early-removal-spoils-the-old-disk](early-removal-spoils-the-old-disk.md)
- [erased-text-stays-in-new-images](erased-text-stays-in-new-images.md)
- [failed-export-sums-to-zero](failed-export-sums-to-zero.md)
- [fast-time-hides-a-sent-write](fast-time-hides-a-sent-write.md)
- [full-links-cost-leases](full-links-cost-leases.md)
- [hot-shard-has-no-machine-with-room](hot-shard-has-no-machine-with-room.md)
- [hot-shard-passes-round-its-replicas](hot-shard-passes-round-its-replicas.md)
- [image-of-many-erasures-passes-the-budget](image-of-many-erasures-passes-the-budget.md)
- [init-returns-before-health](init-returns-before-health.md)
- [late-owner-still-tells-its-time](late-owner-still-tells-its-time.md)
- [long-dead-node-stops-a-refill](long-dead-node-stops-a-refill.md)
- [long-history-keeps-its-room](long-history-keeps-its-room.md)
- [look-up-drops-the-parts-results](look-up-drops-the-parts-results.md)
- [lost-claim-doubles-a-follow-up](lost-claim-doubles-a-follow-up.md)
- [lowered-floor-expires-a-backlog](lowered-floor-expires-a-backlog.md)
- [many-dead-shards-stop-sqlite-outbox](many-dead-shards-stop-sqlite-outbox.md)
- [member-of-a-copy-wins-a-real-vote](member-of-a-copy-wins-a-real-vote.md)
- [missed-move-waits-for-old-peers](missed-move-waits-for-old-peers.md)
- [new-client-meets-a-stranger](new-client-meets-a-stranger.md)
- [old-cluster-serves-after-restore](old-cluster-serves-after-restore.md)
- [old-disk-and-reused-former-member](old-disk-and-reused-former-member.md)
- [old-disk-forks-from-a-fellow](old-disk-forks-from-a-fellow.md)
- [old-disks-serve-after-recovery](old-disks-serve-after-recovery.md)
- [old-outbox-backup](old-outbox-backup.md)
- [one-slow-clock-reopens-old-ids](one-slow-clock-reopens-old-ids.md)
- [one-token-stops-follow-ups](one-token-stops-follow-ups.md)
- [outbox-goes-back-in-time](outbox-goes-back-in-time.md)
- [outbox-goes-back-to-a-given-up-restore](outbox-goes-back-to-a-given-up-restore.md)
- [outbox-stops-on-long-results](outbox-stops-on-long-results.md)
- [overload-leaves-requests-unanswered](overload-leaves-requests-unanswered.md)
- [recovery-applies-a-refused-write](recovery-applies-a-refused-write.md)
- [rehearsed-disk-overrules-sound-nodes](rehearsed-disk-overrules-sound-nodes.md)
- [restore-takes-a-rehearsals-revocations](restore-takes-a-rehearsals-revocations.md)
- [retired-key-expires-an-absent-write](retired-key-expires-an-absent-write.md)
- [revoked-token-expires-queued-write](revoked-token-expires-queued-write.md)
- [rolling-upgrade-loses-writes](rolling-upgrade-loses-writes.md)
- [saved-onto-what-is-cut-short](saved-onto-what-is-cut-short.md)
- [second-node-undoes-a-retired-keys-roll](second-node-undoes-a-retired-keys-roll.md)
- [second-rehearsal-passes-revocations-on](second-rehearsal-passes-revocations-on.md)
- [second-revocation-undoes-a-roll](second-revocation-undoes-a-roll.md)
- [shard-goes-back-in-silence](shard-goes-back-in-silence.md)
- [slow-region-keeps-its-shards](slow-region-keeps-its-shards.md)
- [slow-shard-fills-the-window](slow-shard-fills-the-window.md)
- [slow-shard-keeps-all-ids](slow-shard-keeps-all-ids.md)
- [slow-syncs-pass-ten-seconds](slow-syncs-pass-ten-seconds.md)
- [snapshots-depose-their-sender](snapshots-depose-their-sender.md)
- [sound-replica-too-far-behind](sound-replica-too-far-behind.md)
- [stalled-shard-puts-off-cuts](stalled-shard-puts-off-cuts.md)
- [starting-node-trusts-own-clock](starting-node-trusts-own-clock.md)
- [token-ends-mid-queue-loses-write](token-ends-mid-queue-loses-write.md)
- [token-returns-after-a-long-outage](token-returns-after-a-long-outage.md)
- [trails-slow-a-sound-failover](trails-slow-a-sound-failover.md)
- [undone-write-passes-a-later-one](undone-write-passes-a-later-one.md)
- [unreadable-data-folder](unreadable-data-folder.md)
- [woken-owner-floods-its-heir](woken-owner-floods-its-heir.md)

## Fixed

- [absence-counts-a-pause](absence-counts-a-pause.md)
- [absent-node-misses-a-jump](absent-node-misses-a-jump.md)
- [accepted-loss-cuts-off-nodes](accepted-loss-cuts-off-nodes.md)
- [accepted-loss-goes-unlisted](accepted-loss-goes-unlisted.md)
- [accepted-loss-starts-later](accepted-loss-starts-later.md)
- [accusation-outlives-its-copy](accusation-outlives-its-copy.md)
- [admin-token-expires-queued-write](admin-token-expires-queued-write.md)
- [adopted-image-skips-the-log](adopted-image-skips-the-log.md)
- [advice-names-another-key](advice-names-another-key.md)
- [all-at-once-deadlocks](all-at-once-deadlocks.md)
- [all-clear-on-two-seats](all-clear-on-two-seats.md)
- [all-suspended-then-restarted](all-suspended-then-restarted.md)
- [answer-shows-under-another-key](answer-shows-under-another-key.md)
- [applied-write-exits-1](applied-write-exits-1.md)
- [applied-write-reported-invalid](applied-write-reported-invalid.md)
- [archived-backup-bars-new-ones](archived-backup-bars-new-ones.md)
- [backdated-ids-starve](backdated-ids-starve.md)
- [backup-after-erasure-has-the-events](backup-after-erasure-has-the-events.md)
- [backup-ends-with-its-first-token](backup-ends-with-its-first-token.md)
- [backup-has-an-erased-follow-up](backup-has-an-erased-follow-up.md)
- [backup-pass-never-ends](backup-pass-never-ends.md)
- [backup-stops-behind-a-cut-off-node](backup-stops-behind-a-cut-off-node.md)
- [backup-waits-for-a-silent-zone](backup-waits-for-a-silent-zone.md)
- [backup-waits-twice-for-a-silent-node](backup-waits-twice-for-a-silent-node.md)
- [bad-inode-stops-a-backups-pruning](bad-inode-stops-a-backups-pruning.md)
- [bad-lineage-shuts-a-shard](bad-lineage-shuts-a-shard.md)
- [bad-sector-in-a-folder](bad-sector-in-a-folder.md)
- [balancer-gives-up-a-whole-zone](balancer-gives-up-a-whole-zone.md)
- [bare-majority-never-ends-a-tie](bare-majority-never-ends-a-tie.md)
- [batch-reads-stop-writes](batch-reads-stop-writes.md)
- [bench-reports-a-false-breach](bench-reports-a-false-breach.md)
- [beside-old-drops-the-fence](beside-old-drops-the-fence.md)
- [blanked-tail-loses-writes](blanked-tail-loses-writes.md)
- [blocked-log-stops-node](blocked-log-stops-node.md)
- [bookmark-keeps-the-old-key](bookmark-keeps-the-old-key.md)
- [braided-link-test-sends-once](braided-link-test-sends-once.md)
- [brief-fast-clocks-end-all-tokens](brief-fast-clocks-end-all-tokens.md)
- [busy-locks-hold-a-hub-back](busy-locks-hold-a-hub-back.md)
- [busy-locks-starve-follow-ups](busy-locks-starve-follow-ups.md)
- [busy-shard-never-refills](busy-shard-never-refills.md)
- [cancelled-write-ends-as-invalid](cancelled-write-ends-as-invalid.md)
- [capped-feed-stalls-nodes](capped-feed-stalls-nodes.md)
- [carried-time-swaps-a-cut](carried-time-swaps-a-cut.md)
- [catching-up-node-is-replaced](catching-up-node-is-replaced.md)
- [catching-up-passes-a-small-budget](catching-up-passes-a-small-budget.md)
- [changes-ignore-the-time-after-a-loss](changes-ignore-the-time-after-a-loss.md)
- [changes-print-terminal-controls](changes-print-terminal-controls.md)
- [chart-refuses-its-services-name](chart-refuses-its-services-name.md)
- [chart-takes-what-cannot-work](chart-takes-what-cannot-work.md)
- [check-creates-a-record](check-creates-a-record.md)
- [client-crawls-after-an-overload](client-crawls-after-an-overload.md)
- [client-stays-on-cut-off-node](client-stays-on-cut-off-node.md)
- [client-stays-on-refusing-node](client-stays-on-refusing-node.md)
- [client-stays-on-stuck-node](client-stays-on-stuck-node.md)
- [clients-stay-on-a-halted-node](clients-stay-on-a-halted-node.md)
- [clients-stay-on-retired-cluster](clients-stay-on-retired-cluster.md)
- [close-in-handler-hangs-python](close-in-handler-hangs-python.md)
- [close-in-handler-loses-python-put](close-in-handler-loses-python-put.md)
- [closed-old-cluster-serves-after-restarts](closed-old-cluster-serves-after-restarts.md)
- [cold-copies-crawl](cold-copies-crawl.md)
- [cold-start-on-fast-clocks](cold-start-on-fast-clocks.md)
- [cold-start-on-slow-clocks](cold-start-on-slow-clocks.md)
- [commands-hide-silent-nodes](commands-hide-silent-nodes.md)
- [compacted-topic-drops-changes](compacted-topic-drops-changes.md)
- [console-misreports-disputes](console-misreports-disputes.md)
- [consume-from-skips](consume-from-skips.md)
- [consumer-drags-client-to-silent-nodes](consumer-drags-client-to-silent-nodes.md)
- [consumer-keeps-small-pages](consumer-keeps-small-pages.md)
- [consumer-outlives-its-nodes](consumer-outlives-its-nodes.md)
- [consumer-outlives-its-token](consumer-outlives-its-token.md)
- [consumer-slow-link](consumer-slow-link.md)
- [consumer-stays-behind-a-cut-link](consumer-stays-behind-a-cut-link.md)
- [consumer-stays-on-a-node-that-cannot-dial](consumer-stays-on-a-node-that-cannot-dial.md)
- [consumer-trails-an-empty-log](consumer-trails-an-empty-log.md)
- [copied-disk-serves-running-copy](copied-disk-serves-running-copy.md)
- [copy-aged-by-a-pause](copy-aged-by-a-pause.md)
- [copy-map-takes-over](copy-map-takes-over.md)
- [copy-of-a-stopped-node-condemns-sound-ones](copy-of-a-stopped-node-condemns-sound-ones.md)
- [copy-owns-up-to-a-laggard](copy-owns-up-to-a-laggard.md)
- [copy-restored-in-place](copy-restored-in-place.md)
- [copy-sends-an-expired-write](copy-sends-an-expired-write.md)
- [copy-test-counts-on-one-owner](copy-test-counts-on-one-owner.md)
- [copy-that-did-without-overrules](copy-that-did-without-overrules.md)
- [copy-with-one-write-is-deleted](copy-with-one-write-is-deleted.md)
- [copys-edits-pass-for-forgotten](copys-edits-pass-for-forgotten.md)
- [crash-brings-back-old-volumes](crash-brings-back-old-volumes.md)
- [csv-imports-wrong-rows](csv-imports-wrong-rows.md)
- [csv-still-imports-wrong-rows](csv-still-imports-wrong-rows.md)
- [cut-greeting-ends-kafka-consumer](cut-greeting-ends-kafka-consumer.md)
- [cut-is-of-no-moment](cut-is-of-no-moment.md)
- [cut-line-swallows-a-change](cut-line-swallows-a-change.md)
- [cut-off-node-tells-an-old-time](cut-off-node-tells-an-old-time.md)
- [damage-and-rollback-lose-a-write](damage-and-rollback-lose-a-write.md)
- [damaged-backup-hides-sound-one](damaged-backup-hides-sound-one.md)
- [damaged-last-cut-stops-a-restore](damaged-last-cut-stops-a-restore.md)
- [damaged-linked-backup-is-passed-over](damaged-linked-backup-is-passed-over.md)
- [dark-zone-holds-typescript](dark-zone-holds-typescript.md)
- [dated-append-erases-early](dated-append-erases-early.md)
- [dated-vote-erases-early](dated-vote-erases-early.md)
- [day-token-cannot-recover](day-token-cannot-recover.md)
- [dead-connections-lock-a-name-out](dead-connections-lock-a-name-out.md)
- [dead-feeds-silence-live-ones](dead-feeds-silence-live-ones.md)
- [dead-feeds-starve-writes](dead-feeds-starve-writes.md)
- [dead-feeds-stop-live-reads](dead-feeds-stop-live-reads.md)
- [dead-home-stops-healthy-shards](dead-home-stops-healthy-shards.md)
- [dead-joiner-stops-a-lone-node](dead-joiner-stops-a-lone-node.md)
- [dead-joiners-and-one-death](dead-joiners-and-one-death.md)
- [dead-part-locks-a-sound-record](dead-part-locks-a-sound-record.md)
- [dead-photos-keep-their-room](dead-photos-keep-their-room.md)
- [dead-reads-starve-go-writes](dead-reads-starve-go-writes.md)
- [dead-shard-fills-go-client](dead-shard-fills-go-client.md)
- [dead-shard-holds-up-calls](dead-shard-holds-up-calls.md)
- [dead-shard-slows-sqlite-outbox](dead-shard-slows-sqlite-outbox.md)
- [dead-shard-starves-resends](dead-shard-starves-resends.md)
- [dead-shards-empty-the-balancer](dead-shards-empty-the-balancer.md)
- [dead-shards-stop-go-outbox](dead-shards-stop-go-outbox.md)
- [dead-shards-stop-small-go-outbox](dead-shards-stop-small-go-outbox.md)
- [dead-shards-stop-the-copy](dead-shards-stop-the-copy.md)
- [dead-successor-keeps-a-drained-node-unseated](dead-successor-keeps-a-drained-node-unseated.md)
- [dead-voter-wears-out-the-keepers](dead-voter-wears-out-the-keepers.md)
- [deadline-counts-from-the-decision](deadline-counts-from-the-decision.md)
- [default-memory-passes-the-container](default-memory-passes-the-container.md)
- [deferred-follow-ups-have-no-age](deferred-follow-ups-have-no-age.md)
- [delete-removes-a-folder-under-a-put](delete-removes-a-folder-under-a-put.md)
- [delivered-follow-up-blocks-a-record](delivered-follow-up-blocks-a-record.md)
- [detach-takes-a-real-directory](detach-takes-a-real-directory.md)
- [detached-copy-revokes-real-tokens](detached-copy-revokes-real-tokens.md)
- [dev-raises-erase-within](dev-raises-erase-within.md)
- [dns-outage-and-a-blip](dns-outage-and-a-blip.md)
- [do-without-always-needs-anyway](do-without-always-needs-anyway.md)
- [do-without-counts-no-shards](do-without-counts-no-shards.md)
- [do-without-goes-by-an-old-survey](do-without-goes-by-an-old-survey.md)
- [do-without-trusts-a-wrong-name](do-without-trusts-a-wrong-name.md)
- [do-without-trusts-names-on-loopback](do-without-trusts-names-on-loopback.md)
- [doubted-records-stop-go-client](doubted-records-stop-go-client.md)
- [drain-counts-dead-nodes](drain-counts-dead-nodes.md)
- [drained-node-loses-a-needed-seat](drained-node-loses-a-needed-seat.md)
- [drill-joins-with-the-old-program](drill-joins-with-the-old-program.md)
- [drill-misses-a-leap-of-the-clock](drill-misses-a-leap-of-the-clock.md)
- [drill-passes-without-its-fault](drill-passes-without-its-fault.md)
- [drop-in-doubt-loses-known-write](drop-in-doubt-loses-known-write.md)
- [dropped-refusals-stall-a-failover](dropped-refusals-stall-a-failover.md)
- [each-step-waits-for-a-dark-address](each-step-waits-for-a-dark-address.md)
- [echo-proves-a-minoritys-gain](echo-proves-a-minoritys-gain.md)
- [election-says-trimmed](election-says-trimmed.md)
- [emptied-outbox-opens](emptied-outbox-opens.md)
- [emptied-sqlite-outbox-opens](emptied-sqlite-outbox-opens.md)
- [empty-disk-joins-running-copy](empty-disk-joins-running-copy.md)
- [empty-disk-vouches](empty-disk-vouches.md)
- [empty-nodes-of-two-versions-clash](empty-nodes-of-two-versions-clash.md)
- [empty-start-erases-witness](empty-start-erases-witness.md)
- [end-of-a-tie-drops-outcomes-early](end-of-a-tie-drops-outcomes-early.md)
- [end-of-a-tie-erases-records-early](end-of-a-tie-erases-records-early.md)
- [escaped-page-stops-libraries](escaped-page-stops-libraries.md)
- [expired-attempt-keeps-its-locks](expired-attempt-keeps-its-locks.md)
- [expired-hides-its-original](expired-hides-its-original.md)
- [expired-node-passes-for-dead](expired-node-passes-for-dead.md)
- [expired-record-holds-follow-ups](expired-record-holds-follow-ups.md)
- [expired-record-in-a-start](expired-record-in-a-start.md)
- [expiry-of-long-histories](expiry-of-long-histories.md)
- [expiry-of-many-histories](expiry-of-many-histories.md)
- [export-gives-up-at-second-failover](export-gives-up-at-second-failover.md)
- [export-hides-an-unfinished-import](export-hides-an-unfinished-import.md)
- [export-misnames-the-deadline](export-misnames-the-deadline.md)
- [export-of-a-backup-needs-an-address](export-of-a-backup-needs-an-address.md)
- [export-omits-put-off-records](export-omits-put-off-records.md)
- [export-runs-out-of-files](export-runs-out-of-files.md)
- [failed-first-page-moves-the-start](failed-first-page-moves-the-start.md)
- [failed-put-applies](failed-put-applies.md)
- [failures-seen-once](failures-seen-once.md)
- [far-parts-give-up-too-soon](far-parts-give-up-too-soon.md)
- [fast-client-waits-while-a-node-is-down](fast-client-waits-while-a-node-is-down.md)
- [fast-clock-makes-an-outage-a-jump](fast-clock-makes-an-outage-a-jump.md)
- [fast-clocks-never-mended](fast-clocks-never-mended.md)
- [fast-clocks-prune-the-backup](fast-clocks-prune-the-backup.md)
- [feed-beside-silent-ones](feed-beside-silent-ones.md)
- [feed-ends-too-early](feed-ends-too-early.md)
- [feed-readers-refused](feed-readers-refused.md)
- [feeds-begun-together-starve-writes](feeds-begun-together-starve-writes.md)
- [feeds-starve-writes](feeds-starve-writes.md)
- [fewer-replicas-leave-shards-closed](fewer-replicas-leave-shards-closed.md)
- [first-cursor-of-changes-skips](first-cursor-of-changes-skips.md)
- [first-cursor-skips](first-cursor-skips.md)
- [first-disks-of-format-2](first-disks-of-format-2.md)
- [first-result-skips-a-farewell](first-result-skips-a-farewell.md)
- [five-clocks-leap](five-clocks-leap.md)
- [follow-blocks-the-way-back](follow-blocks-the-way-back.md)
- [follow-keeps-an-unreadable-image](follow-keeps-an-unreadable-image.md)
- [follow-misses-a-tie-between-cuts](follow-misses-a-tie-between-cuts.md)
- [follow-never-cuts-again](follow-never-cuts-again.md)
- [follow-resumes-on-damage](follow-resumes-on-damage.md)
- [follow-says-saved-onto-nothing](follow-says-saved-onto-nothing.md)
- [follow-stuck-after-an-undone-recovery](follow-stuck-after-an-undone-recovery.md)
- [follow-up-id-looks-unapplied](follow-up-id-looks-unapplied.md)
- [follow-up-look-up-raises-alert](follow-up-look-up-raises-alert.md)
- [follow-up-outlives-erasure](follow-up-outlives-erasure.md)
- [follow-up-write-overtaken](follow-up-write-overtaken.md)
- [follow-ups-of-a-part-cross](follow-ups-of-a-part-cross.md)
- [foreign-json-taken-for-an-answer](foreign-json-taken-for-an-answer.md)
- [founders-spelt-otherwise](founders-spelt-otherwise.md)
- [four-replicas-lose-a-zone](four-replicas-lose-a-zone.md)
- [full-bench-holds-live-shard](full-bench-holds-live-shard.md)
- [full-damaged-disk-stops-a-shard](full-damaged-disk-stops-a-shard.md)
- [full-disk-wedges-outbox](full-disk-wedges-outbox.md)
- [full-disk-wedges-sqlite-outbox](full-disk-wedges-sqlite-outbox.md)
- [full-node-never-applies-its-last-entries](full-node-never-applies-its-last-entries.md)
- [full-node-replaced-again-and-again](full-node-replaced-again-and-again.md)
- [full-queue-stops-go-client](full-queue-stops-go-client.md)
- [full-queues-stop-go-outbox](full-queues-stop-go-outbox.md)
- [future-id-holds-up-its-shard](future-id-holds-up-its-shard.md)
- [garbled-ends-lose-a-write](garbled-ends-lose-a-write.md)
- [gateway-expires-queued-write](gateway-expires-queued-write.md)
- [gateway-hides-a-full-token](gateway-hides-a-full-token.md)
- [gateway-waits-its-turn](gateway-waits-its-turn.md)
- [gateways-json-ends-a-backup](gateways-json-ends-a-backup.md)
- [given-id-passes-a-reissued-write](given-id-passes-a-reissued-write.md)
- [go-believes-a-gateways-refusal](go-believes-a-gateways-refusal.md)
- [go-cancel-forgets-outcome](go-cancel-forgets-outcome.md)
- [go-cannot-cancel-out-of-scope](go-cannot-cancel-out-of-scope.md)
- [go-client-waits-for-its-own-seq](go-client-waits-for-its-own-seq.md)
- [go-driver-hides-bugs](go-driver-hides-bugs.md)
- [go-failed-save-loses-its-place](go-failed-save-loses-its-place.md)
- [go-forgets-an-abandoned-part](go-forgets-an-abandoned-part.md)
- [go-library-leaves-stale-requests-in-the-kernel](go-library-leaves-stale-requests-in-the-kernel.md)
- [go-list-stays-on-refusing-node](go-list-stays-on-refusing-node.md)
- [go-newest-zero-gives-one](go-newest-zero-gives-one.md)
- [go-page-waits-for-a-renewal](go-page-waits-for-a-renewal.md)
- [go-pages-pass-the-gateway-by](go-pages-pass-the-gateway-by.md)
- [go-part-passes-an-unsent-write](go-part-passes-an-unsent-write.md)
- [go-retries-cross-a-part](go-retries-cross-a-part.md)
- [go-second-retry-loses-its-place](go-second-retry-loses-its-place.md)
- [go-writes-wait-behind-dead-reads](go-writes-wait-behind-dead-reads.md)
- [gone-shard-hides-lost-follow-ups](gone-shard-hides-lost-follow-ups.md)
- [grown-route-is-not-braided](grown-route-is-not-braided.md)
- [grpc-lost-place-says-retry](grpc-lost-place-says-retry.md)
- [guard-forgets-a-moved-disk](guard-forgets-a-moved-disk.md)
- [half-down-holds-follow-ups](half-down-holds-follow-ups.md)
- [half-mended-clock-ages-an-id](half-mended-clock-ages-an-id.md)
- [half-mended-clocks-fence-for-a-day](half-mended-clocks-fence-for-a-day.md)
- [half-sent-backlog-expires](half-sent-backlog-expires.md)
- [half-written-token-ends-follower](half-written-token-ends-follower.md)
- [halted-node-says-retired](halted-node-says-retired.md)
- [harmed-copy-is-swept-again-and-again](harmed-copy-is-swept-again-and-again.md)
- [healed-cut-ends-a-lag-unseen](healed-cut-ends-a-lag-unseen.md)
- [healthy-while-fenced](healthy-while-fenced.md)
- [heavy-loss-is-not-braided](heavy-loss-is-not-braided.md)
- [help-exits-as-applied](help-exits-as-applied.md)
- [hiccups-restart-a-snapshot-for-ever](hiccups-restart-a-snapshot-for-ever.md)
- [history-mixes-two-histories](history-mixes-two-histories.md)
- [hopeless-verbs-wait](hopeless-verbs-wait.md)
- [hot-owner-admits-too-little](hot-owner-admits-too-little.md)
- [hot-shard-overtakes-a-quick-consumer](hot-shard-overtakes-a-quick-consumer.md)
- [hot-shard-test-excuses-a-stall](hot-shard-test-excuses-a-stall.md)
- [id-outlives-its-window](id-outlives-its-window.md)
- [idle-readers](idle-readers.md)
- [import-builds-on-a-reused-head](import-builds-on-a-reused-head.md)
- [import-pipe-revives-deleted-records](import-pipe-revives-deleted-records.md)
- [import-takes-a-failed-export](import-takes-a-failed-export.md)
- [import-takes-its-own-room](import-takes-its-own-room.md)
- [importers-shut-out-clients](importers-shut-out-clients.md)
- [init-waits-for-ever](init-waits-for-ever.md)
- [interrupted-put-applies](interrupted-put-applies.md)
- [interrupted-rebuild-never-starts](interrupted-rebuild-never-starts.md)
- [interrupted-remove-cannot-go-on](interrupted-remove-cannot-go-on.md)
- [interrupted-restore-opens](interrupted-restore-opens.md)
- [interrupted-verb-blames-the-node](interrupted-verb-blames-the-node.md)
- [issued-until-from-an-old-command](issued-until-from-an-old-command.md)
- [issued-until-misses-a-replacement](issued-until-misses-a-replacement.md)
- [issued-until-spares-tokens-on-old-nodes](issued-until-spares-tokens-on-old-nodes.md)
- [issued-until-through-an-old-node](issued-until-through-an-old-node.md)
- [java-changes-broken-text](java-changes-broken-text.md)
- [java-error-stops-an-outbox](java-error-stops-an-outbox.md)
- [java-feed-repeats-for-ever](java-feed-repeats-for-ever.md)
- [java-large-write-hangs](java-large-write-hangs.md)
- [job-resumes-on-a-damaged-image](job-resumes-on-a-damaged-image.md)
- [json-answers-print-terminal-controls](json-answers-print-terminal-controls.md)
- [jump-between-owners-expires-a-young-id](jump-between-owners-expires-a-young-id.md)
- [kafka-parts-exit-at-their-first-start](kafka-parts-exit-at-their-first-start.md)
- [kafka-rights-of-the-manual-are-too-few](kafka-rights-of-the-manual-are-too-few.md)
- [kafka-segment-below-a-hosted-minimum](kafka-segment-below-a-hosted-minimum.md)
- [kafka-topics-are-too-weak](kafka-topics-are-too-weak.md)
- [keep-cannot-free-a-full-destination](keep-cannot-free-a-full-destination.md)
- [keepers-change-under-a-rebooting-node](keepers-change-under-a-rebooting-node.md)
- [keeping-for-ever-overflows](keeping-for-ever-overflows.md)
- [kill-frees-sqlite-journal](kill-frees-sqlite-journal.md)
- [killed-export-leaves-plain-text](killed-export-leaves-plain-text.md)
- [killed-restore-keeps-its-token](killed-restore-keeps-its-token.md)
- [kinds-of-write-pass-each-other](kinds-of-write-pass-each-other.md)
- [laggard-blocks-a-rebuild](laggard-blocks-a-rebuild.md)
- [laggard-ends-second-copy](laggard-ends-second-copy.md)
- [laggard-puts-off-deadlines](laggard-puts-off-deadlines.md)
- [lanes-overfill-the-queue](lanes-overfill-the-queue.md)
- [lapsed-token-drops-after](lapsed-token-drops-after.md)
- [lapsed-token-expires-queued-write](lapsed-token-expires-queued-write.md)
- [large-look-up-is-refused-for-ever](large-look-up-is-refused-for-ever.md)
- [large-write-never-renews-token](large-write-never-renews-token.md)
- [large-write-slow-link](large-write-slow-link.md)
- [last-copy-passes-the-test-proxy](last-copy-passes-the-test-proxy.md)
- [last-follow-changes-history](last-follow-changes-history.md)
- [last-gives-older-events](last-gives-older-events.md)
- [last-manifest-lost-unseen](last-manifest-lost-unseen.md)
- [last-prints-more](last-prints-more.md)
- [last-prints-too-few](last-prints-too-few.md)
- [last-rebuild-drops-the-statements](last-rebuild-drops-the-statements.md)
- [late-commit-doubles-kafka-page](late-commit-doubles-kafka-page.md)
- [late-map-calls-an-id-lost](late-map-calls-an-id-lost.md)
- [late-mended-clocks-refuse-new-tokens](late-mended-clocks-refuse-new-tokens.md)
- [late-node](late-node.md)
- [late-node-refuses-a-lone-client](late-node-refuses-a-lone-client.md)
- [late-node-refuses-while-ready](late-node-refuses-while-ready.md)
- [late-owner-erases-early](late-owner-erases-early.md)
- [late-retry-starves-writes](late-retry-starves-writes.md)
- [late-time-shortens-an-outcome](late-time-shortens-an-outcome.md)
- [later-write-passes-a-queued-one](later-write-passes-a-queued-one.md)
- [leap-ends-an-early-writes-wait](leap-ends-an-early-writes-wait.md)
- [learned-address-other-cluster](learned-address-other-cluster.md)
- [learner-says-nothing](learner-says-nothing.md)
- [lease-shrinks-between-bursts](lease-shrinks-between-bursts.md)
- [leaving-voter-ready-while-behind](leaving-voter-ready-while-behind.md)
- [left-out-disk-vouches](left-out-disk-vouches.md)
- [link-to-a-cluster-stops-restore](link-to-a-cluster-stops-restore.md)
- [linked-cursor-file-is-left-behind](linked-cursor-file-is-left-behind.md)
- [linked-outbox-left-behind](linked-outbox-left-behind.md)
- [linked-series-is-passed-over](linked-series-is-passed-over.md)
- [list-passes-a-bad-pack](list-passes-a-bad-pack.md)
- [list-shows-an-early-deadline](list-shows-an-early-deadline.md)
- [lists-pay-for-others-work](lists-pay-for-others-work.md)
- [live-shard-queues-with-dead-ones](live-shard-queues-with-dead-ones.md)
- [locked-record-misses-a-copy](locked-record-misses-a-copy.md)
- [login-page-ends-the-canvass](login-page-ends-the-canvass.md)
- [lone-node-cuts-its-log-in-silence](lone-node-cuts-its-log-in-silence.md)
- [lone-voter-commits-unsynced](lone-voter-commits-unsynced.md)
- [lone-witness-ages-an-id](lone-witness-ages-an-id.md)
- [lone-witness-ages-an-id-later](lone-witness-ages-an-id-later.md)
- [lone-witness-hides-a-lag](lone-witness-hides-a-lag.md)
- [long-backlog-cuts-a-farewell](long-backlog-cuts-a-farewell.md)
- [long-log-gives-way-in-vain](long-log-gives-way-in-vain.md)
- [long-pause-stops-a-minority](long-pause-stops-a-minority.md)
- [long-paused-node-passes-for-dead](long-paused-node-passes-for-dead.md)
- [longer-route-costs-shards](longer-route-costs-shards.md)
- [look-ups-let-a-leap-in](look-ups-let-a-leap-in.md)
- [lost-renewal-hangs](lost-renewal-hangs.md)
- [majority-waits-for-the-reserve](majority-waits-for-the-reserve.md)
- [many-dead-shards-silence-live-feeds](many-dead-shards-silence-live-feeds.md)
- [many-peers-pin-admission-at-32](many-peers-pin-admission-at-32.md)
- [many-reads-stall-typescript-client](many-reads-stall-typescript-client.md)
- [many-records-fill-their-own-link](many-records-fill-their-own-link.md)
- [many-retries-overtaken](many-retries-overtaken.md)
- [many-small-events-cannot-be-filled](many-small-events-cannot-be-filled.md)
- [many-trimmed-histories](many-trimmed-histories.md)
- [may-stop-misses-a-cut](may-stop-misses-a-cut.md)
- [memory-high-is-ignored](memory-high-is-ignored.md)
- [mended-clock-refuses-all-tokens](mended-clock-refuses-all-tokens.md)
- [mended-clocks-refuse-new-tokens](mended-clocks-refuse-new-tokens.md)
- [mended-slow-clocks-erase-records](mended-slow-clocks-erase-records.md)
- [mending-sets-old-nodes-aside](mending-sets-old-nodes-aside.md)
- [merge-after-a-drain-fills-the-disk](merge-after-a-drain-fills-the-disk.md)
- [merge-of-hot-heads-comes-in-bursts](merge-of-hot-heads-comes-in-bursts.md)
- [merge-starves-a-small-node](merge-starves-a-small-node.md)
- [merge-waits-until-the-disk-is-full](merge-waits-until-the-disk-is-full.md)
- [migrated-volume-stops-a-restart](migrated-volume-stops-a-restart.md)
- [minority-waits-after-an-outage](minority-waits-after-an-outage.md)
- [missed-end-of-a-tie-puts-off-deadlines](missed-end-of-a-tie-puts-off-deadlines.md)
- [mixed-writes-swap-in-a-cut](mixed-writes-swap-in-a-cut.md)
- [move-crowds-a-zone](move-crowds-a-zone.md)
- [move-waits-for-a-full-disk](move-waits-for-a-full-disk.md)
- [moved-go-outbox-overwrites-another](moved-go-outbox-overwrites-another.md)
- [moved-node-and-old-disk-wait-for-ever](moved-node-and-old-disk-wait-for-ever.md)
- [moved-nodes-believe-a-copy](moved-nodes-believe-a-copy.md)
- [moved-nodes-block-cold-start](moved-nodes-block-cold-start.md)
- [moved-outbox-waits-after-an-import](moved-outbox-waits-after-an-import.md)
- [moved-read-loses-its-turn](moved-read-loses-its-turn.md)
- [moved-reads-hold-their-places](moved-reads-hold-their-places.md)
- [moved-shard-comes-back](moved-shard-comes-back.md)
- [moving-load-overtakes-a-quick-consumer](moving-load-overtakes-a-quick-consumer.md)
- [named-link-hides-backups](named-link-hides-backups.md)
- [nameless-gateways-lose-the-canvass](nameless-gateways-lose-the-canvass.md)
- [narrow-token-cannot-follow-to-a-sink](narrow-token-cannot-follow-to-a-sink.md)
- [narrow-token-hides-a-dead-consumer](narrow-token-hides-a-dead-consumer.md)
- [new-client-asks-only-five-addresses](new-client-asks-only-five-addresses.md)
- [new-clients-keep-to-a-retired-cluster](new-clients-keep-to-a-retired-cluster.md)
- [new-disk-ready-while-shard-is-ownerless](new-disk-ready-while-shard-is-ownerless.md)
- [new-entry-takes-an-old-age](new-entry-takes-an-old-age.md)
- [new-id-waits-for-a-dead-shard](new-id-waits-for-a-dead-shard.md)
- [new-id-waits-for-a-plain-write](new-id-waits-for-a-plain-write.md)
- [new-record-waits-for-old-outage](new-record-waits-for-old-outage.md)
- [new-voter-has-no-statement](new-voter-has-no-statement.md)
- [newest-zero-gives-oldest](newest-zero-gives-oldest.md)
- [next-build-refuses-todays-data](next-build-refuses-todays-data.md)
- [ninth-part-cannot-start](ninth-part-cannot-start.md)
- [no-ballast-without-fallocate](no-ballast-without-fallocate.md)
- [nodes-collapse-in-handshakes](nodes-collapse-in-handshakes.md)
- [note-taken-for-a-stream](note-taken-for-a-stream.md)
- [offline-is-trouble](offline-is-trouble.md)
- [old-catalog-member-votes](old-catalog-member-votes.md)
- [old-cluster-without-a-catalog-is-not-retired](old-cluster-without-a-catalog-is-not-retired.md)
- [old-command-ends-the-next-replacement](old-command-ends-the-next-replacement.md)
- [old-directory-passes-for-proven](old-directory-passes-for-proven.md)
- [old-disk-applies-replaced-entries](old-disk-applies-replaced-entries.md)
- [old-disk-never-rejoins-after-a-recovery](old-disk-never-rejoins-after-a-recovery.md)
- [old-disk-passes-for-a-fork](old-disk-passes-for-a-fork.md)
- [old-disk-waits-for-a-new-one](old-disk-waits-for-a-new-one.md)
- [old-disks-block-recovery](old-disks-block-recovery.md)
- [old-disks-condemn-restored-survivor](old-disks-condemn-restored-survivor.md)
- [old-disks-refuse-recovered-map](old-disks-refuse-recovered-map.md)
- [old-disks-spare-the-survivor](old-disks-spare-the-survivor.md)
- [old-follow-spoils-its-series](old-follow-spoils-its-series.md)
- [old-ids-shut-out-new-writes](old-ids-shut-out-new-writes.md)
- [old-lookup-starves-writes](old-lookup-starves-writes.md)
- [old-machines-displace-successors](old-machines-displace-successors.md)
- [old-machines-never-hear-of-recovery](old-machines-never-hear-of-recovery.md)
- [old-machines-refute-restored-survivor](old-machines-refute-restored-survivor.md)
- [old-machines-serve-beside-a-survivor](old-machines-serve-beside-a-survivor.md)
- [old-machines-serve-while-they-confirm](old-machines-serve-while-they-confirm.md)
- [old-map-trusts-two-clocks](old-map-trusts-two-clocks.md)
- [old-program-leaves-a-dead-entry](old-program-leaves-a-dead-entry.md)
- [old-silence-empties-oldest](old-silence-empties-oldest.md)
- [old-tie-revives-ids](old-tie-revives-ids.md)
- [older-owner-drops-a-field](older-owner-drops-a-field.md)
- [oldest-races-the-trimming](oldest-races-the-trimming.md)
- [oldest-starts-at-a-short-log](oldest-starts-at-a-short-log.md)
- [oldest-starts-in-a-stranded-log](oldest-starts-in-a-stranded-log.md)
- [one-clock-leaps](one-clock-leaps.md)
- [one-context-reorders](one-context-reorders.md)
- [one-cut-link-empties-two-nodes](one-cut-link-empties-two-nodes.md)
- [one-doubted-record-stops-a-hub](one-doubted-record-stops-a-hub.md)
- [one-fast-clock-revives-old-ids](one-fast-clock-revives-old-ids.md)
- [one-full-node-fills-the-others](one-full-node-fills-the-others.md)
- [one-leap-ends-tokens-early](one-leap-ends-tokens-early.md)
- [one-measurement-keeps-a-client-abroad](one-measurement-keeps-a-client-abroad.md)
- [one-paused-machine-holds-time-back](one-paused-machine-holds-time-back.md)
- [one-paused-machine-puts-off-all-deadlines](one-paused-machine-puts-off-all-deadlines.md)
- [one-slewing-clock](one-slewing-clock.md)
- [one-start-past-2200-ends-writes](one-start-past-2200-ends-writes.md)
- [one-strand-ends-a-link](one-strand-ends-a-link.md)
- [one-suspended-node](one-suspended-node.md)
- [one-token-stops-changes](one-token-stops-changes.md)
- [one-token-takes-all-waiting-reads](one-token-takes-all-waiting-reads.md)
- [orphan-lock-outlasts-failover](orphan-lock-outlasts-failover.md)
- [outage-doubted-again](outage-doubted-again.md)
- [outage-recovery-too-slow](outage-recovery-too-slow.md)
- [outage-shortens-look-back](outage-shortens-look-back.md)
- [outage-shuffles-sqlite-outbox](outage-shuffles-sqlite-outbox.md)
- [outage-skips-the-check-of-the-key](outage-skips-the-check-of-the-key.md)
- [outage-spends-the-resends](outage-spends-the-resends.md)
- [outage-stops-go-clients](outage-stops-go-clients.md)
- [outbox-counter-unchecked](outbox-counter-unchecked.md)
- [outbox-crawls-after-a-new-token](outbox-crawls-after-a-new-token.md)
- [outbox-drops-a-write-it-cancelled](outbox-drops-a-write-it-cancelled.md)
- [outbox-gets-no-results-after-a-restore](outbox-gets-no-results-after-a-restore.md)
- [outbox-gives-an-id-twice](outbox-gives-an-id-twice.md)
- [outbox-gives-its-room-away](outbox-gives-its-room-away.md)
- [outbox-lock-lost-by-a-read](outbox-lock-lost-by-a-read.md)
- [outbox-locks-lost](outbox-locks-lost.md)
- [outbox-of-another-language](outbox-of-another-language.md)
- [outbox-path-through-a-link](outbox-path-through-a-link.md)
- [outbox-refuses-a-covered-name](outbox-refuses-a-covered-name.md)
- [outbox-reissues-a-persons-cancel](outbox-reissues-a-persons-cancel.md)
- [outbox-rests-after-an-outage](outbox-rests-after-an-outage.md)
- [outbox-room-leaks](outbox-room-leaks.md)
- [outbox-shuns-a-second-restore](outbox-shuns-a-second-restore.md)
- [outbox-waits-for-one-shard](outbox-waits-for-one-shard.md)
- [outbox-write-superseded](outbox-write-superseded.md)
- [overlooked-stall-hides-a-spell](overlooked-stall-hides-a-spell.md)
- [overruled-jump-ages-an-id](overruled-jump-ages-an-id.md)
- [oversize-put-wedges-outbox](oversize-put-wedges-outbox.md)
- [overtaken-restore-leaves-its-settings](overtaken-restore-leaves-its-settings.md)
- [own-cancel-ends-as-lost](own-cancel-ends-as-lost.md)
- [own-prepares-crowd-each-other-out](own-prepares-crowd-each-other-out.md)
- [package-replaces-a-running-node](package-replaces-a-running-node.md)
- [padded-limit-is-octal](padded-limit-is-octal.md)
- [page-outgrows-grpc](page-outgrows-grpc.md)
- [page-read-again-for-another-history](page-read-again-for-another-history.md)
- [page-reads-the-peers-port](page-reads-the-peers-port.md)
- [pages-never-grow-for-a-slow-statement](pages-never-grow-for-a-slow-statement.md)
- [part-id-looks-unapplied](part-id-looks-unapplied.md)
- [parts-on-slow-disks](parts-on-slow-disks.md)
- [passing-error-costs-the-long-log](passing-error-costs-the-long-log.md)
- [passing-error-discards-the-map](passing-error-discards-the-map.md)
- [passing-read-errors-empty-nodes](passing-read-errors-empty-nodes.md)
- [patch-of-a-long-history-passes-the-budget](patch-of-a-long-history-passes-the-budget.md)
- [paused-pair-never-serves-again](paused-pair-never-serves-again.md)
- [pgbouncer-stops-changes](pgbouncer-stops-changes.md)
- [pings-swamp-a-slow-node](pings-swamp-a-slow-node.md)
- [pipe-from-a-running-backup-revives-records](pipe-from-a-running-backup-revives-records.md)
- [piped-export-leaves-plain-text](piped-export-leaves-plain-text.md)
- [plain-backup-passes-the-key-check](plain-backup-passes-the-key-check.md)
- [plain-write-passes-a-reissued-one](plain-write-passes-a-reissued-one.md)
- [planted-bugs-caught-by-their-mask](planted-bugs-caught-by-their-mask.md)
- [polled-feeds-starve-writes](polled-feeds-starve-writes.md)
- [pong-overtakes-refusals](pong-overtakes-refusals.md)
- [postgres-garbles-text](postgres-garbles-text.md)
- [postgres-ignores-revoked-certificate](postgres-ignores-revoked-certificate.md)
- [power-cut-ends-all-tokens](power-cut-ends-all-tokens.md)
- [proxy-variable-stops-the-catalog](proxy-variable-stops-the-catalog.md)
- [python-callback-ends-all-futures](python-callback-ends-all-futures.md)
- [python-enum-reads-another-name](python-enum-reads-another-name.md)
- [python-fork-crosses-answers](python-fork-crosses-answers.md)
- [python-fork-loses-queued-writes](python-fork-loses-queued-writes.md)
- [python-full-queue-reorders](python-full-queue-reorders.md)
- [python-full-queue-stops-plain-writes](python-full-queue-stops-plain-writes.md)
- [python-refuses-a-long-host-name](python-refuses-a-long-host-name.md)
- [query-of-a-post-is-dropped](query-of-a-post-is-dropped.md)
- [raise-counts-a-second-gap](raise-counts-a-second-gap.md)
- [readded-node-loops-on-old-disk](readded-node-loops-on-old-disk.md)
- [readiness-flickers](readiness-flickers.md)
- [ready-before-a-moved-catalog-has-grown](ready-before-a-moved-catalog-has-grown.md)
- [ready-before-a-rebuilt-catalog-has-grown](ready-before-a-rebuilt-catalog-has-grown.md)
- [ready-before-catalog-member](ready-before-catalog-member.md)
- [ready-while-far-behind](ready-while-far-behind.md)
- [ready-while-its-shard-moves-away](ready-while-its-shard-moves-away.md)
- [ready-with-a-store-unchecked](ready-with-a-store-unchecked.md)
- [real-successor-counts-as-a-rehearsal](real-successor-counts-as-a-rehearsal.md)
- [reboot-in-a-move-elects-nobody](reboot-in-a-move-elects-nobody.md)
- [rebuild-and-retirement-undone](rebuild-and-retirement-undone.md)
- [rebuild-followed-late](rebuild-followed-late.md)
- [rebuild-on-a-successor-blocks-recovery](rebuild-on-a-successor-blocks-recovery.md)
- [rebuild-on-an-unasked-node](rebuild-on-an-unasked-node.md)
- [rebuild-refused-on-an-older-map](rebuild-refused-on-an-older-map.md)
- [rebuilt-catalog-never-followed](rebuilt-catalog-never-followed.md)
- [records-mix-two-histories](records-mix-two-histories.md)
- [recover-cannot-resume-its-rebuild](recover-cannot-resume-its-rebuild.md)
- [recover-fails-through-a-new-machine](recover-fails-through-a-new-machine.md)
- [recover-gives-up-after-its-rebuild](recover-gives-up-after-its-rebuild.md)
- [recover-misses-a-moved-seat](recover-misses-a-moved-seat.md)
- [recover-revives-unlisted-shards](recover-revives-unlisted-shards.md)
- [recovered-gap-stops-an-import](recovered-gap-stops-an-import.md)
- [recovery-changes-a-result](recovery-changes-a-result.md)
- [recovery-drops-a-write-it-holds](recovery-drops-a-write-it-holds.md)
- [recovery-drops-outbox-write](recovery-drops-outbox-write.md)
- [recovery-elsewhere-needs-a-seat](recovery-elsewhere-needs-a-seat.md)
- [recovery-elsewhere-refused](recovery-elsewhere-refused.md)
- [recovery-gives-up-before-the-map](recovery-gives-up-before-the-map.md)
- [recovery-gives-up-on-starting-nodes](recovery-gives-up-on-starting-nodes.md)
- [recovery-names-too-late-a-time](recovery-names-too-late-a-time.md)
- [recovery-of-a-retired-cluster-fails](recovery-of-a-retired-cluster-fails.md)
- [recovery-on-one-slow-clock](recovery-on-one-slow-clock.md)
- [recovery-passes-over-a-sound-copy](recovery-passes-over-a-sound-copy.md)
- [recovery-passes-over-a-stuck-move](recovery-passes-over-a-stuck-move.md)
- [recovery-refuses-an-applied-write](recovery-refuses-an-applied-write.md)
- [recovery-skips-a-copy-with-a-bad-block](recovery-skips-a-copy-with-a-bad-block.md)
- [recovery-skips-a-gone-node](recovery-skips-a-gone-node.md)
- [recovery-takes-one-harmed-copy](recovery-takes-one-harmed-copy.md)
- [recovery-waits-for-its-own-survivor](recovery-waits-for-its-own-survivor.md)
- [refill-on-a-full-disk](refill-on-a-full-disk.md)
- [refill-waits-for-an-unrelated-node](refill-waits-for-an-unrelated-node.md)
- [refusals-keep-a-token-overdue](refusals-keep-a-token-overdue.md)
- [refusals-lengthen-the-longest-wait](refusals-lengthen-the-longest-wait.md)
- [refused-consumers-count-as-taken](refused-consumers-count-as-taken.md)
- [refused-finalize-ends-the-way-back](refused-finalize-ends-the-way-back.md)
- [refused-list-waits-in-silence](refused-list-waits-in-silence.md)
- [refused-put-fills-the-disk](refused-put-fills-the-disk.md)
- [refused-put-keeps-its-turn](refused-put-keeps-its-turn.md)
- [refused-run-bars-the-table](refused-run-bars-the-table.md)
- [refused-write-waits-for-its-followers](refused-write-waits-for-its-followers.md)
- [refused-writes-hold-up-an-outbox](refused-writes-hold-up-an-outbox.md)
- [regained-name-leaves-member-out](regained-name-leaves-member-out.md)
- [rehearsal-adds-a-witness](rehearsal-adds-a-witness.md)
- [rehearsals-route-stays](rehearsals-route-stays.md)
- [rehearsed-copy](rehearsed-copy.md)
- [rehearsed-disk-gives-a-backup](rehearsed-disk-gives-a-backup.md)
- [rehearsed-owner-deletes-a-replica](rehearsed-owner-deletes-a-replica.md)
- [rehearsed-owner-overwrites-sound-nodes](rehearsed-owner-overwrites-sound-nodes.md)
- [rehearsed-recovery-stops-real-nodes](rehearsed-recovery-stops-real-nodes.md)
- [rejoined-node-is-removed-again](rejoined-node-is-removed-again.md)
- [released-consumer-fails-on-empty-feed](released-consumer-fails-on-empty-feed.md)
- [removal-ends-the-keepers-too-soon](removal-ends-the-keepers-too-soon.md)
- [removal-spares-a-certificate](removal-spares-a-certificate.md)
- [remove-believes-a-stale-node](remove-believes-a-stale-node.md)
- [remove-loses-its-own-node](remove-loses-its-own-node.md)
- [remove-zone-counts-a-dead-node](remove-zone-counts-a-dead-node.md)
- [removed-certificate-joins](removed-certificate-joins.md)
- [removed-node-loops-under-systemd](removed-node-loops-under-systemd.md)
- [removed-node-outruns-its-test](removed-node-outruns-its-test.md)
- [renamed-admin-outbox-asks-dead-shards-again](renamed-admin-outbox-asks-dead-shards-again.md)
- [renamed-outbox-loses-revoked-write](renamed-outbox-loses-revoked-write.md)
- [renamed-outbox-sends-nothing](renamed-outbox-sends-nothing.md)
- [renewal-refused-after-a-replacement](renewal-refused-after-a-replacement.md)
- [reopened-outbox-passes-its-bound](reopened-outbox-passes-its-bound.md)
- [reopened-outbox-shuns-a-smaller-restore](reopened-outbox-shuns-a-smaller-restore.md)
- [repeated-answer-goes-to-the-next-write](repeated-answer-goes-to-the-next-write.md)
- [repeated-jump-puts-off-a-deadline](repeated-jump-puts-off-a-deadline.md)
- [repeated-recovery-overrules-a-later-one](repeated-recovery-overrules-a-later-one.md)
- [replaced-disk-runs-again](replaced-disk-runs-again.md)
- [replaced-machine-fights-its-successor](replaced-machine-fights-its-successor.md)
- [replaced-nodes-block-restart](replaced-nodes-block-restart.md)
- [replaced-token-outlasts-its-time](replaced-token-outlasts-its-time.md)
- [replacement-dated-ahead](replacement-dated-ahead.md)
- [replacement-leaves-out-the-log](replacement-leaves-out-the-log.md)
- [reprinted-records-hide-a-delete](reprinted-records-hide-a-delete.md)
- [restart-on-slow-clocks-erases-records](restart-on-slow-clocks-erases-records.md)
- [restart-on-tmpfs-takes-the-reserve](restart-on-tmpfs-takes-the-reserve.md)
- [restarted-outrun-replica-names-no-wait](restarted-outrun-replica-names-no-wait.md)
- [restarted-witness-is-ignored](restarted-witness-is-ignored.md)
- [restarted-witness-tells-no-jump](restarted-witness-tells-no-jump.md)
- [restarts-eat-the-reserve](restarts-eat-the-reserve.md)
- [restarts-hide-a-full-disk](restarts-hide-a-full-disk.md)
- [restarts-keep-erased-text](restarts-keep-erased-text.md)
- [restore-across-an-upgrade-forgets-the-skip](restore-across-an-upgrade-forgets-the-skip.md)
- [restore-before-fast-clocks-waits-for-weeks](restore-before-fast-clocks-waits-for-weeks.md)
- [restore-doubles-a-renewed-write](restore-doubles-a-renewed-write.md)
- [restore-drops-a-live-records-results](restore-drops-a-live-records-results.md)
- [restore-fails-after-a-revocation](restore-fails-after-a-revocation.md)
- [restore-forgets-a-tie](restore-forgets-a-tie.md)
- [restore-forgets-outcomes](restore-forgets-outcomes.md)
- [restore-forgets-revoked-certificates](restore-forgets-revoked-certificates.md)
- [restore-ignores-a-successors-revocations](restore-ignores-a-successors-revocations.md)
- [restore-keeps-outcomes-less-long](restore-keeps-outcomes-less-long.md)
- [restore-leaves-no-word](restore-leaves-no-word.md)
- [restore-misses-a-running-predecessor](restore-misses-a-running-predecessor.md)
- [restore-misses-a-running-successor](restore-misses-a-running-successor.md)
- [restore-misses-old-cluster-without-tls](restore-misses-old-cluster-without-tls.md)
- [restore-opens-though-it-sees-the-old-cluster](restore-opens-though-it-sees-the-old-cluster.md)
- [restore-returns-before-ready](restore-returns-before-ready.md)
- [restore-revives-revoked-tokens](restore-revives-revoked-tokens.md)
- [restore-revokes-its-own-token](restore-revokes-its-own-token.md)
- [restore-uses-up-the-farewells](restore-uses-up-the-farewells.md)
- [restore-uses-up-the-time-to-live](restore-uses-up-the-time-to-live.md)
- [restore-waits-for-hours-in-a-long-window](restore-waits-for-hours-in-a-long-window.md)
- [restore-waits-for-the-whole-reserve](restore-waits-for-the-whole-reserve.md)
- [restored-lone-node-never-serves](restored-lone-node-never-serves.md)
- [restored-old-outbox-applies-twice](restored-old-outbox-applies-twice.md)
- [restored-old-outbox-under-another-name](restored-old-outbox-under-another-name.md)
- [restored-outbox-after-recovery](restored-outbox-after-recovery.md)
- [restored-outbox-applies-again](restored-outbox-applies-again.md)
- [restored-outbox-drops-a-write](restored-outbox-drops-a-write.md)
- [restored-outbox-says-cancelled-for-invalid](restored-outbox-says-cancelled-for-invalid.md)
- [restored-outbox-takes-its-own-cancel](restored-outbox-takes-its-own-cancel.md)
- [restored-outbox-under-another-name](restored-outbox-under-another-name.md)
- [resumed-node-sets-the-time](resumed-node-sets-the-time.md)
- [retired-key-undoes-a-revocations-roll](retired-key-undoes-a-revocations-roll.md)
- [retired-majority-serves-again](retired-majority-serves-again.md)
- [retry-passes-one-that-gave-way](retry-passes-one-that-gave-way.md)
- [retry-passes-unknown-retry](retry-passes-unknown-retry.md)
- [returned-node-deadlocks-a-rebuild](returned-node-deadlocks-a-rebuild.md)
- [returned-node-makes-no-majority](returned-node-makes-no-majority.md)
- [returning-follower-says-trimmed](returning-follower-says-trimmed.md)
- [returning-node-stops-serving-shards](returning-node-stops-serving-shards.md)
- [reused-seed-takes-clients](reused-seed-takes-clients.md)
- [revocation-ahead-blocks-restore](revocation-ahead-blocks-restore.md)
- [revocation-cuts-a-silent-node-off](revocation-cuts-a-silent-node-off.md)
- [revocation-lapses-before-its-token](revocation-lapses-before-its-token.md)
- [revocation-list-bars-plain-postgres](revocation-list-bars-plain-postgres.md)
- [rewound-without-a-position](rewound-without-a-position.md)
- [rolled-back-volume](rolled-back-volume.md)
- [root-overruns-ext4](root-overruns-ext4.md)
- [s3-hangs-and-goes-anonymous](s3-hangs-and-goes-anonymous.md)
- [s3-settings-are-ignored](s3-settings-are-ignored.md)
- [salvage-calls-a-short-log-whole](salvage-calls-a-short-log-whole.md)
- [salvage-forgets-the-cut](salvage-forgets-the-cut.md)
- [salvage-of-old-copies](salvage-of-old-copies.md)
- [salvage-replaces-newer-data](salvage-replaces-newer-data.md)
- [salvaged-table-stays](salvaged-table-stays.md)
- [same-size-patch-crashes-owners](same-size-patch-crashes-owners.md)
- [same-size-patch-is-lost](same-size-patch-is-lost.md)
- [saved-before-it-is-read-back](saved-before-it-is-read-back.md)
- [scouts-shuffle-queue-after-outage](scouts-shuffle-queue-after-outage.md)
- [scrub-passes-a-patched-file](scrub-passes-a-patched-file.md)
- [scrub-reads-the-cache](scrub-reads-the-cache.md)
- [second-jump-forgets-the-first](second-jump-forgets-the-first.md)
- [second-outbox-moves-the-first](second-outbox-moves-the-first.md)
- [second-run-ignores-rehearsal](second-run-ignores-rehearsal.md)
- [second-shortening-drops-outcomes-early](second-shortening-drops-outcomes-early.md)
- [second-start-in-a-tie-erases-records](second-start-in-a-tie-erases-records.md)
- [set-aside-data-cannot-come-back](set-aside-data-cannot-come-back.md)
- [set-aside-disk-vouches](set-aside-disk-vouches.md)
- [settled-before-the-catalog](settled-before-the-catalog.md)
- [settled-while-a-member-stands-back](settled-while-a-member-stands-back.md)
- [settled-with-a-lost-disk](settled-with-a-lost-disk.md)
- [settled-with-a-seat-too-few](settled-with-a-seat-too-few.md)
- [settled-with-an-empty-seat-after-a-long-wait](settled-with-an-empty-seat-after-a-long-wait.md)
- [share-without-a-cursor-repeats](share-without-a-cursor-repeats.md)
- [short-window-cannot-upgrade](short-window-cannot-upgrade.md)
- [shorter-keep-outcomes-waits-for-an-old-outage](shorter-keep-outcomes-waits-for-an-old-outage.md)
- [sidelining-splits-the-map](sidelining-splits-the-map.md)
- [signal-handler-damages-python-outbox](signal-handler-damages-python-outbox.md)
- [signal-handler-stops-python-outbox](signal-handler-stops-python-outbox.md)
- [silent-search-hangs-the-verb](silent-search-hangs-the-verb.md)
- [simulator-gives-a-recovery-no-calm](simulator-gives-a-recovery-no-calm.md)
- [skip-rule-drops-new-changes](skip-rule-drops-new-changes.md)
- [sleep-case-stops-too-late](sleep-case-stops-too-late.md)
- [sleep-shortens-look-back](sleep-shortens-look-back.md)
- [sleep-stamps-stale-id](sleep-stamps-stale-id.md)
- [slewing-owner-refutes-an-outage](slewing-owner-refutes-an-outage.md)
- [slightly-late-majority-is-not-sound](slightly-late-majority-is-not-sound.md)
- [slightly-slow-clocks-erase-records](slightly-slow-clocks-erase-records.md)
- [slow-bucket-never-saves-or-restores](slow-bucket-never-saves-or-restores.md)
- [slow-clock-keeps-a-restarted-node-out](slow-clock-keeps-a-restarted-node-out.md)
- [slow-copy-to-a-full-disk-never-ends](slow-copy-to-a-full-disk-never-ends.md)
- [slow-followers-starve-parts](slow-followers-starve-parts.md)
- [slow-lease](slow-lease.md)
- [slow-link](slow-link.md)
- [slow-link-between-two-regions-stops-clients](slow-link-between-two-regions-stops-clients.md)
- [slow-link-blocks-outbox](slow-link-blocks-outbox.md)
- [slow-link-stops-consumers](slow-link-stops-consumers.md)
- [slow-link-stops-list-and-history](slow-link-stops-list-and-history.md)
- [slow-link-stops-the-verb](slow-link-stops-the-verb.md)
- [slow-list-omits-a-gone-shard](slow-list-omits-a-gone-shard.md)
- [slow-node-fills-the-window](slow-node-fills-the-window.md)
- [slow-node-in-a-tie-puts-off-deadlines](slow-node-in-a-tie-puts-off-deadlines.md)
- [slow-node-sends-no-follow-ups](slow-node-sends-no-follow-ups.md)
- [slow-stream-closed-for-others](slow-stream-closed-for-others.md)
- [slow-table-stops-changes](slow-table-stops-changes.md)
- [small-leaps-add-up](small-leaps-add-up.md)
- [small-node-never-restores](small-node-never-restores.md)
- [snapshot-outlasts-a-cut](snapshot-outlasts-a-cut.md)
- [snapshot-skips-a-bad-block](snapshot-skips-a-bad-block.md)
- [sound-backup-mixes-two-histories](sound-backup-mixes-two-histories.md)
- [sqlite-outbox-path-through-a-link](sqlite-outbox-path-through-a-link.md)
- [sqlite-outbox-room-still-leaks](sqlite-outbox-room-still-leaks.md)
- [sqlite-outbox-without-a-file](sqlite-outbox-without-a-file.md)
- [stale-copy-replaces-a-moved-go-outbox](stale-copy-replaces-a-moved-go-outbox.md)
- [stale-name-ends-backup](stale-name-ends-backup.md)
- [stale-name-sticks-to-another-node](stale-name-sticks-to-another-node.md)
- [stale-node-rebuilds-catalog](stale-node-rebuilds-catalog.md)
- [stale-reads-idle-an-overloaded-node](stale-reads-idle-an-overloaded-node.md)
- [stalled-reads-keep-owner](stalled-reads-keep-owner.md)
- [stalls-in-turn-stop-a-minority](stalls-in-turn-stop-a-minority.md)
- [start-after-a-tie-expires-ids-early](start-after-a-tie-expires-ids-early.md)
- [start-forgets-a-jump](start-forgets-a-jump.md)
- [starting-nodes-prove-a-lead](starting-nodes-prove-a-lead.md)
- [starved-hot-owner-passes-for-busy](starved-hot-owner-passes-for-busy.md)
- [starved-node-holds-writes](starved-node-holds-writes.md)
- [starved-node-waits-though-it-could-run](starved-node-waits-though-it-could-run.md)
- [status-advises-no-rebuild](status-advises-no-rebuild.md)
- [status-says-being-restored](status-says-being-restored.md)
- [steering-drops-outcomes-early](steering-drops-outcomes-early.md)
- [stopped-export-leaves-plain-text](stopped-export-leaves-plain-text.md)
- [stopped-nodes-export-and-back-up](stopped-nodes-export-and-back-up.md)
- [store-steps-that-multiply](store-steps-that-multiply.md)
- [stranger-404-ends-backup](stranger-404-ends-backup.md)
- [stranger-answers-for-dead-node](stranger-answers-for-dead-node.md)
- [stranger-ends-last-copy](stranger-ends-last-copy.md)
- [stranger-refuses-for-good](stranger-refuses-for-good.md)
- [strangers-flood-the-catalogs-ports](strangers-flood-the-catalogs-ports.md)
- [stray-map-far-ahead](stray-map-far-ahead.md)
- [stuck-node-keeps-its-batches](stuck-node-keeps-its-batches.md)
- [stuck-node-never-replaced](stuck-node-never-replaced.md)
- [stuck-parcels-refuse-a-second-scan](stuck-parcels-refuse-a-second-scan.md)
- [stuck-write-drags-client-to-silent-nodes](stuck-write-drags-client-to-silent-nodes.md)
- [successor-under-another-key](successor-under-another-key.md)
- [suspended-few-erase-records](suspended-few-erase-records.md)
- [swapped-addresses](swapped-addresses.md)
- [sweep-drops-an-arriving-shard](sweep-drops-an-arriving-shard.md)
- [sweep-loses-every-copy](sweep-loses-every-copy.md)
- [tables-and-clients-overdraw-files](tables-and-clients-overdraw-files.md)
- [threads-write-out-of-order](threads-write-out-of-order.md)
- [through-passes-a-change](through-passes-a-change.md)
- [time-entry-starves-the-sweep](time-entry-starves-the-sweep.md)
- [time-out-excuses-the-holder](time-out-excuses-the-holder.md)
- [timeless-node-hides-old-backup](timeless-node-hides-old-backup.md)
- [timeless-node-says-waiting](timeless-node-says-waiting.md)
- [tls-setting-ignored-for-http-url](tls-setting-ignored-for-http-url.md)
- [token-dated-ahead](token-dated-ahead.md)
- [token-end-drops-answers](token-end-drops-answers.md)
- [token-with-newline-ends-client](token-with-newline-ends-client.md)
- [tokens-on-slow-clocks](tokens-on-slow-clocks.md)
- [topic-without-a-cursor-repeats](topic-without-a-cursor-repeats.md)
- [trimmed-events-outlive-conversion](trimmed-events-outlive-conversion.md)
- [ttl-stops-cold-writes](ttl-stops-cold-writes.md)
- [twin-consumers-never-begin](twin-consumers-never-begin.md)
- [two-catalogs-for-good](two-catalogs-for-good.md)
- [two-cut-rebuilds-refuse-a-third](two-cut-rebuilds-refuse-a-third.md)
- [two-cuts-of-one-time](two-cuts-of-one-time.md)
- [two-dead-joiners-stop-a-lone-node](two-dead-joiners-stop-a-lone-node.md)
- [two-dead-shards-close-the-spare-queue](two-dead-shards-close-the-spare-queue.md)
- [two-homes-give-one-name](two-homes-give-one-name.md)
- [two-kinds-in-one-op](two-kinds-in-one-op.md)
- [two-names-one-outbox](two-names-one-outbox.md)
- [two-recoveries-both-serve](two-recoveries-both-serve.md)
- [two-recoveries-in-one-minute](two-recoveries-in-one-minute.md)
- [two-rehearsed-disks-overrule-most-nodes](two-rehearsed-disks-overrule-most-nodes.md)
- [two-restores-never-end](two-restores-never-end.md)
- [two-seeds-wait-too-long](two-seeds-wait-too-long.md)
- [two-targets-take-the-reserve](two-targets-take-the-reserve.md)
- [typescript-cancels-a-waiting-write](typescript-cancels-a-waiting-write.md)
- [typescript-drops-then](typescript-drops-then.md)
- [typescript-outbox-stops-beside-a-log](typescript-outbox-stops-beside-a-log.md)
- [typescript-retry-keeps-callers-id](typescript-retry-keeps-callers-id.md)
- [typescript-runs-out-of-ports](typescript-runs-out-of-ports.md)
- [typescript-silent-node-costs-40s](typescript-silent-node-costs-40s.md)
- [unchecked-input](unchecked-input.md)
- [unconfirmed-refusal-called-invalid](unconfirmed-refusal-called-invalid.md)
- [undated-jump-spreads](undated-jump-spreads.md)
- [unlisted-long-log-keeps-its-room](unlisted-long-log-keeps-its-room.md)
- [unread-answers](unread-answers.md)
- [unreadable-block-never-mended](unreadable-block-never-mended.md)
- [unreadable-folder-never-mended](unreadable-folder-never-mended.md)
- [unreadable-tail-loses-writes](unreadable-tail-loses-writes.md)
- [unseated-node-is-ready-without-a-vote](unseated-node-is-ready-without-a-vote.md)
- [unsynced-id-applies-twice](unsynced-id-applies-twice.md)
- [untimed-shard-hides-a-record](untimed-shard-hides-a-record.md)
- [unusable-node-breaks-the-form](unusable-node-breaks-the-form.md)
- [upgrade-after-a-recovery](upgrade-after-a-recovery.md)
- [upgrade-leaves-accented-table](upgrade-leaves-accented-table.md)
- [upgrade-renames-an-import](upgrade-renames-an-import.md)
- [upgrade-wait-ignores-a-new-certificate](upgrade-wait-ignores-a-new-certificate.md)
- [upgraded-go-outbox-sends-nothing](upgraded-go-outbox-sends-nothing.md)
- [upgraded-node-waits-for-removed-peers](upgraded-node-waits-for-removed-peers.md)
- [upgraded-record-fails-every-node](upgraded-record-fails-every-node.md)
- [upgraded-record-swallows-new-events](upgraded-record-swallows-new-events.md)
- [url-path-dropped](url-path-dropped.md)
- [variable-accepts-a-loss](variable-accepts-a-loss.md)
- [verbs-mislead-on-a-retired-cluster](verbs-mislead-on-a-retired-cluster.md)
- [verify-condemns-a-sound-backup](verify-condemns-a-sound-backup.md)
- [verify-hides-a-hole](verify-hides-a-hole.md)
- [verify-omits-the-settings](verify-omits-the-settings.md)
- [verify-races-pruning](verify-races-pruning.md)
- [void-id-looks-young](void-id-looks-young.md)
- [volume-aged-by-a-pause](volume-aged-by-a-pause.md)
- [vote-kept-for-a-forgotten-term](vote-kept-for-a-forgotten-term.md)
- [waiting-read-outlasts-its-token](waiting-read-outlasts-its-token.md)
- [waiting-reads-freeze-nodes](waiting-reads-freeze-nodes.md)
- [waiting-without-after](waiting-without-after.md)
- [waiting-write-puts-off-all-deadlines](waiting-write-puts-off-all-deadlines.md)
- [wary-client-refuses-live-shards](wary-client-refuses-live-shards.md)
- [with-stores-its-quotes](with-stores-its-quotes.md)
- [witness-moved-once-waits](witness-moved-once-waits.md)
- [woken-node-answers-expired-id](woken-node-answers-expired-id.md)
- [woken-node-refuses-without-the-time](woken-node-refuses-without-the-time.md)
- [woken-owner-decides-by-old-time](woken-owner-decides-by-old-time.md)
- [woken-survivor-forgets-its-absence](woken-survivor-forgets-its-absence.md)
- [word-outlives-its-disk](word-outlives-its-disk.md)
- [worker-takes-over-badly](worker-takes-over-badly.md)
- [write-ignores-timeout-behind-another](write-ignores-timeout-behind-another.md)
- [write-passes-a-future-id](write-passes-a-future-id.md)
- [writes-wait-for-the-fastest-clock](writes-wait-for-the-fastest-clock.md)
- [wrong-names-stop-forwarding](wrong-names-stop-forwarding.md)
- [wrong-names-to-a-copy-stop-real-nodes](wrong-names-to-a-copy-stop-real-nodes.md)
- [young-requests-refused-as-overdue](young-requests-refused-as-overdue.md)
- [zone-piles-onto-first-back](zone-piles-onto-first-back.md)
