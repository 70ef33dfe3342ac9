package org.peerlog.peer.copy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import javax.crypto.SecretKey;
import org.peerlog.datalog.directory.CodeKeys;
import org.peerlog.datalog.store.Stores;
import org.peerlog.datalog.transport.Links;
import org.peerlog.datalog.value.Text;
import org.peerlog.peer.process.WatchedReads;
import org.peerlog.peer.replication.ReplicationLimits;

/** What the copies on one node share. */
record CopyResources(
    int node,
    Supplier<SecretKey> secret,
    Function<CodeKeys, List<SecretKey>> unwrap,
    Supplier<String> key,
    CopyRecords records,
    Stores stores,
    Links links,
    IntFunction<CatchUpBudget> budgetFor,
    Executor pool,
    Executor quickTurns,
    ScheduledExecutorService timer,
    CopyMeters meters,
    ReplicationLimits limits,
    WatchedReads reads,
    BooleanSupplier isStuck,
    ReturnedNotes returnedNotes,
    Map<Text, String> lastServingKeys) {}
