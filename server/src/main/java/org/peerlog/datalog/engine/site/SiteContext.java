package org.peerlog.datalog.engine.site;

import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.engine.api.BindingMeter;
import org.peerlog.datalog.engine.api.Disclosures;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.engine.api.Snapshots;
import org.peerlog.datalog.engine.evaluation.ExpansionCache;
import org.peerlog.datalog.engine.evaluation.RecordTokens;
import org.peerlog.datalog.engine.path.Hints;
import org.peerlog.datalog.language.Program;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.plan.compiler.Planner;

/** What all of a worker's sites share. */
public record SiteContext(
    int node,
    Supplier<Directory> directory,
    Snapshots snapshots,
    Function<Program, Planner> planners,
    Disclosures disclosures,
    BindingMeter.Factory meters,
    EngineLimits limits,
    MemoryBudget memory,
    ExpansionCache expansions,
    Hints hints,
    RecordTokens tokens) {
  /** With no table of tokens, so that each confirmation costs what a call does. */
  public SiteContext(
      int node,
      Supplier<Directory> directory,
      Snapshots snapshots,
      Function<Program, Planner> planners,
      Disclosures disclosures,
      BindingMeter.Factory meters,
      EngineLimits limits,
      MemoryBudget memory,
      ExpansionCache expansions,
      Hints hints) {
    this(
        node,
        directory,
        snapshots,
        planners,
        disclosures,
        meters,
        limits,
        memory,
        expansions,
        hints,
        new RecordTokens(0, Set.of()));
  }
}
