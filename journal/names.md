# Names that an engineer would search for

The server had some forty classes named by private metaphors, and several file names that were used twice. A reader could not guess
what a `Switchboard` or a `Convoy` did, nor search the literature for it. They were renamed in one commit that changed no behaviour.

Journal entries written before that commit keep the old names, because they describe the commits that they cite. This table translates.

| old name | new name |
|---|---|
| `Alarms` | `TimerQueue` |
| `Among` | `InList` |
| `Briefing` | `VersionPins` |
| `Census` | `ClusterStatus` |
| `Citations` | `ProofSteps` |
| `Common` | `StepInterner` |
| `Conversation` | `ShellSession` |
| `Convoy` | `GroupCommit` |
| `Credence` | `NodeIdentity` |
| `Demand` | `IndexPolicy` |
| `Detours` | `RoutePlanner` |
| `Facilities` | `CopyResources` |
| `Feed` | `CatchUpSender` |
| `Greeting` | `Handshake` |
| `Inquiry` | `QueryCoordinator` |
| `Intake` | `CatchUpReceiver` |
| `Lead` | `PrefetchHint` |
| `Leads` | `PrefetchHints` |
| `Lobby` | `AdmissionQueue` |
| `Mailroom` | `PiggybackBuffer` |
| `Meeting` | `Reconciliation` |
| `Office` | `CoordinatorContext` |
| `Pack` | `HashIndex` |
| `Packer` | `HashIndexBuilder` |
| `Parcel` | `SealedBatch` |
| `Phrasebook` | `HeaderCache` |
| `Pile` | `SpillPartition` |
| `Platform` | `GroupCommitQueue` |
| `Post` | `MessageSink` |
| `Probation` | `ProvisionalAdmission` |
| `Refinery` | `PushedFilter` |
| `Rehearsal` | `TrainingRun` |
| `Residence` | `SiteSlot` |
| `Room` | `HeapBudget` |
| `Sequel` | `Continuation` |
| `Shortcut` | `ContinuationRunner` |
| `Sieve` | `DedupSet` |
| `SortingOffice` | `BatchRelay` |
| `Spot` | `InlineEvaluator` |
| `SpotMemo` | `InlineMemo` |
| `Standing` | `LogSummary` |
| `Surroundings` | `SiteContext` |
| `Switchboard` | `CallRouter` |
| `Tally` | `ResultCollector` |
| `Trail` | `CriticalPath` |
| `Transit` | `OneWayDelay` |
| `Trouble` | `Fault` |
| `TroubleException` | `FaultException` |
| `Visit` | `PeerContext` |
| `http.Route` | `ApiRoute` |
| `node.Claim` | `DataFolderLock` |
| `replication.Frame` | `ReplicationFrame` |
| `replication.Message` | `ReplicationMessage` |
| `replication.Role` | `CopyRole` |
| `replication.State` | `CopyState` |
| `store.entry.Rows` | `FactRows` |
| `store.rocks.State` | `StoreState` |
| `store.rocks.database.Batch` | `AtomicWrite` |
| `store.rocks.database.Keys` | `MetadataKeys` |
