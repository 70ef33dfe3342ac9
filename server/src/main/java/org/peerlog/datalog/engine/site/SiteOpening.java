package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Question;
import org.peerlog.datalog.engine.evaluation.QueryContext;
import org.peerlog.datalog.engine.evaluation.Workspace;
import org.peerlog.datalog.engine.path.SitePaths;
import org.peerlog.datalog.engine.wire.Message;
import org.peerlog.datalog.engine.wire.SealedConsults;
import org.peerlog.datalog.engine.wire.Terms;
import org.peerlog.datalog.memory.MemoryAccount;
import org.peerlog.datalog.store.Pin;

/** One attempt at one node: what its site and its visits share, whichever comes first. */
public final class SiteOpening {
  /** Terms and shapes are kept both as they came and decoded. */
  public static final long DECODED_EXPANSION = 16;

  final SiteContext context;
  final long query;
  final long attempt;
  final byte[] encodedTerms;
  final Terms terms;
  final FirstVersions versions;
  final Directory directory;
  final QueryContext evaluation;
  final ReachedSubgoals reached;

  /**
   * At the origin. If its rules have changed since the query was read, it stays at that version.
   */
  Question.@Nullable ReadBy readBy;

  /** The newest that is known to agree with the one that the attempt opened under. */
  private Directory confirmedDirectory;

  /** Zero until they are needed. */
  private long askContext;

  private long answerContext;

  /**
   * @param terms of a query whose origin is in the directory
   * @param versions shared with the query's other attempts on this node
   * @param memory for all that the attempt holds here; the caller closes it
   */
  public SiteOpening(
      SiteContext context,
      Message.Opening first,
      Terms terms,
      FirstVersions versions,
      Workspace workspace,
      MemoryAccount memory) {
    this.context = context;
    this.terms = terms;
    this.versions = versions;
    query = first.query();
    attempt = first.attempt();
    encodedTerms = first.terms();
    directory = context.directory().get();
    confirmedDirectory = directory;
    Peer origin = requireNonNull(directory.peer(terms.route().originPeer()));
    evaluation =
        new QueryContext(directory, origin, terms.today(), context.limits(), memory, workspace);
    reached = new ReachedSubgoals(workspace.seed(), memory);
  }

  /** This comes too late for a peer that the attempt has already reached. */
  public void pin(List<Message.Version> pinned) {
    for (Message.Version each : pinned) {
      if (directory.peer(each.peer()) != null) {
        terms.pins().put(each.peer(), new Pin.Served(each.version()));
      }
    }
  }

  /** Whether a peer has moved since the attempt opened here. */
  boolean isOutdated() {
    Directory current = context.directory().get();
    if (!current.equals(confirmedDirectory) && !current.keepsPlacesOf(confirmedDirectory)) {
      return true;
    }
    confirmedDirectory = current;
    return false;
  }

  boolean isHere(Peer peer) {
    return terms.route().nodeOf(peer) == context.node();
  }

  /** See {@link SealedConsults#context}. */
  long sealContext(boolean isAnswer) {
    if (askContext == 0) {
      askContext = SealedConsults.context(attempt, /* isAnswer= */ false);
      answerContext = SealedConsults.context(attempt, /* isAnswer= */ true);
    }
    return isAnswer ? answerContext : askContext;
  }

  SitePaths newPaths(long id, MemoryAccount memory) {
    return new SitePaths(
        context.hints(),
        new SitePaths.Place(context.node(), id, attempt, terms, directory),
        memory);
  }
}
