package org.peerlog.engine.site;

import java.util.function.Function;
import java.util.function.Supplier;
import org.peerlog.directory.Directory;
import org.peerlog.engine.api.Disclosures;
import org.peerlog.engine.api.EngineLimits;
import org.peerlog.engine.api.Snapshots;
import org.peerlog.engine.evaluation.ExpansionCache;
import org.peerlog.engine.path.Hints;
import org.peerlog.language.Program;
import org.peerlog.memory.MemoryBudget;
import org.peerlog.plan.compiler.Planner;

/** What all of a worker's sites share. */
public record SiteContext(
    int node,
    Supplier<Directory> directory,
    Snapshots snapshots,
    Function<Program, Planner> planners,
    Disclosures disclosures,
    EngineLimits limits,
    MemoryBudget memory,
    ExpansionCache expansions,
    Hints hints) {}
