package org.peerlog.datalog.engine.evaluation;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.EngineLimits;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.plan.compiler.Planner;
import org.peerlog.datalog.value.Date;
import org.peerlog.datalog.value.Value;

/** What evaluation needs to know of one query, at all the peers that it reaches on one node. */
public final class QueryContext {
  final Directory directory;
  final Peer origin;
  final Date today;
  final EngineLimits limits;
  final MemoryAccount memory;
  final Workspace workspace;

  /** Plans the query's own rules. Only the origin has it. */
  @Nullable Planner textPlanner;

  /** At the origin, if the query is a shape that many share. */
  Value subject = Value.of("");

  /** Whether this is the origin, and its owner is asking. */
  boolean isOwners;

  /** Only at the origin, and only if an auditor is asking. */
  @Nullable OwnReads ownReads;

  /** Whether the origin's own node has vouched for this attempt. Anybody can name an origin. */
  private boolean isOriginProven;

  private boolean needsProvenOrigin;

  public QueryContext(
      Directory directory,
      Peer origin,
      Date today,
      EngineLimits limits,
      MemoryAccount memory,
      Workspace workspace) {
    this.directory = directory;
    this.origin = origin;
    this.today = today;
    this.limits = limits;
    this.memory = memory;
    this.workspace = workspace;
  }

  public MemoryAccount memory() {
    return memory;
  }

  public EngineLimits limits() {
    return limits;
  }

  public Peer origin() {
    return origin;
  }

  public Workspace workspace() {
    return workspace;
  }

  public boolean isOwners() {
    return isOwners;
  }

  public boolean isOriginProven() {
    return isOriginProven;
  }

  public void proveOrigin() {
    isOriginProven = true;
  }

  /** A call has been let in because of who the origin is. */
  public void relyOnOrigin() {
    needsProvenOrigin = true;
  }

  /** While this holds, no rule may be run. */
  public boolean awaitsOrigin() {
    return needsProvenOrigin && !isOriginProven;
  }

  public @Nullable OwnReads ownReads() {
    return ownReads;
  }
}
