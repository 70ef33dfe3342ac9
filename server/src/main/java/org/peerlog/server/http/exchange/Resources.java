package org.peerlog.server.http.exchange;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import org.peerlog.datalog.memory.MemoryBudget;

/**
 * What all of a node's requests share.
 *
 * @param background gives each task a new thread
 * @param processors a permit for each {@link Computation} that may run at once
 */
public record Resources(
    MemoryBudget memory, Executor background, FairSemaphore processors, MeterRegistry metrics) {}
