package org.peerlog.datalog.engine.site;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.engine.api.Missing;
import org.peerlog.datalog.engine.evaluation.PeerContext;
import org.peerlog.datalog.engine.path.Call;
import org.peerlog.datalog.engine.path.SitePaths;
import org.peerlog.datalog.engine.table.Agenda;
import org.peerlog.datalog.engine.table.Subquery;
import org.peerlog.datalog.engine.table.TableContext;
import org.peerlog.datalog.engine.wire.Batch;
import org.peerlog.datalog.engine.wire.CallHeader;
import org.peerlog.datalog.engine.wire.Inquiry;
import org.peerlog.datalog.engine.wire.ReturnAddress;
import org.peerlog.datalog.engine.wire.SubgoalId;
import org.peerlog.datalog.plan.Evidence;
import org.peerlog.datalog.plan.Goal;
import org.peerlog.datalog.value.MalformedException;
import org.peerlog.datalog.value.Row;

/** Takes in what the peers of one node, which may be this one, have for the peers here. */
final class BatchReceiver implements Batch {
  /** Answers may be for a few nodes that have joined since this node's directory was made. */
  private static final int MOST_UNLISTED_NODES = 8;

  private final CallRouter router;
  private final int node;
  private final Directory directory;
  private final SitePaths paths;
  private final TableContext tables;
  private final Inboxes inboxes;
  private final Row hintedBinding = new Row();
  private final int sender;

  BatchReceiver(CallRouter router, int sender) {
    this.router = router;
    node = router.parts.node();
    directory = router.parts.directory();
    paths = router.parts.paths();
    tables = router.tables();
    inboxes = router.inboxes;
    this.sender = sender;
  }

  @Override
  public void call(CallHeader header, int callerId, int callee, long tag, Row binding) {
    Peer caller = callerOf(callerId, callee);
    // Only such a call is told that it is complete, so it must not be made for another's table.
    if (header.kind() == CallHeader.Kind.CALL
        && (header.address().peer() != callerId || header.address().node() != sender)) {
      throw new MalformedException("a peer's own call with another's return address");
    }
    if (directory.node(header.address().node()) == null) {
      admitUnlisted(header.address().node());
    }
    if (router.charges.refusal(header, caller, callee, binding) instanceof Missing refusal) {
      router.fail(header.level(), refusal);
      router.failed(header.address(), tag);
    } else {
      add(limitEvidence(header, callerId), caller, callee, tag, binding);
      // A walk's hints come with its visits.
      if (header.kind() != CallHeader.Kind.OFFER && !router.walks.isOfWalk(header)) {
        int width = header.goal().adornment().given();
        giveHint(header, callee, tag, hintedBinding.wrap(binding).keepFirst(width));
      }
    }
  }

  @Override
  public void consult(long site, int number, Row goal, int caller, int callee, Row binding) {
    router.consults.serve(sender, site, number, goal, callerOf(caller, callee), callee, binding);
  }

  @Override
  public void consulted(long site, int number, @Nullable Row answers) {
    router.consults.receive(sender, site, number, answers);
  }

  @Override
  public void vouched(int caller, int callee, Row key) {
    var _ = callerOf(caller, callee);
    router.charges.expectVouched(callee, key);
  }

  private Peer callerOf(int id, int callee) {
    if (directory.peer(id) instanceof Peer caller
        && id != callee
        && (this == router.local || caller.livesOn(sender))) {
      return caller;
    }
    throw new MalformedException("a node spoke for a peer that is not its own");
  }

  /** Tells the return address if a call from another peer has reached a known path. */
  private void giveHint(CallHeader header, int callee, long tag, Row binding) {
    if (paths.mayBeOnChain(callee, binding)
        && router.peers.called(callee) instanceof PeerContext peer
        && paths.hintFor(header, tag, peer, binding) instanceof Row hint) {
      ReturnAddress address = header.address();
      router.batchFor(address.node(), address.peer(), header.level()).hint(header, tag, hint);
    }
  }

  @Override
  public void hint(CallHeader header, long tag, Row hint) {
    if (header.address().node() != node || header.kind() == CallHeader.Kind.OFFER) {
      throw new MalformedException("a hint for another's call, or for an offer");
    }
    inboxes.check(header.address().inbox());
    if (!(directory.peer(header.address().peer()) instanceof Peer peer && peer.livesOn(node))) {
      throw new MalformedException("a hint for a peer that is not here");
    }
    paths.hinted(sender, header, tag, hint);
  }

  @Override
  public void start(CallHeader header, long tag, SubgoalId link, long proof) {
    if (!(header.address().node() == sender
        && directory.peer(header.address().peer()) instanceof Peer caller
        && caller.livesOn(sender))) {
      throw new MalformedException("a start from a node that did not make the call");
    }
    if (header.kind() == CallHeader.Kind.OFFER) {
      throw new MalformedException("a start for an offer, whose goal is not that of its answers");
    }
    if (!(paths.started(header, tag, link, proof)
        instanceof SitePaths.Started(Call call, boolean isAnswerToo))) {
      return;
    }
    CallHeader started = tables.headers().forward(header, call.goal());
    Peer callee = requireNonNull(directory.peer(call.peer()));
    Row row = call.binding();
    if (isAnswerToo && started.canCarryOffers()) {
      started = tables.headers().offerAndForward(started);
      row = row.concat(Row.of(callee.name()));
    }
    add(started, caller, callee.id(), tag, row);
  }

  /** Gives one binding to the tables. */
  void add(CallHeader header, Peer caller, int callee, long tag, Row binding) {
    router.lastCallee = callee;
    tables.setCaller(caller.id());
    Agenda.Share before = tables.agenda().current();
    if (directory.peer(callee) != null) {
      tables.agenda().workFor(callee);
    }
    if (router.subqueries.ofCall(header, caller, callee) instanceof Subquery subquery) {
      subquery.countRequest();
      subquery.add(tag, binding);
    } else {
      router.failed(header.address(), tag);
    }
    tables.agenda().workFor(before);
  }

  @Override
  public void answer(long inbox, long tag, Row answer) {
    if (this != router.local) {
      router.meter.noteAnswer(inbox, answer);
    }
    inboxes.answer(inbox, tag, answer);
  }

  @Override
  public void continued(long inbox, long tag, long digest, Row answer) {
    if (sender == node && this != router.local) {
      router.walks.noteRow(answer);
    }
    inboxes.continued(sender, inbox, tag, digest, answer);
  }

  @Override
  public void edge(long inbox, long parent, long child) {
    inboxes.edge(inbox, parent, child);
  }

  @Override
  public void complete(long inbox, long tag) {
    inboxes.complete(sender, inbox, tag);
  }

  @Override
  public void failed(long inbox, long tag) {
    if (this != router.local) {
      router.failures.heard(sender, inboxes.ownerOf(inbox));
    }
    inboxes.failed(inbox, tag);
  }

  @Override
  public void inquiry(Inquiry inquiry) {
    if (inquiry instanceof Inquiry.Reply reply) {
      for (Inquiry.Sent each : reply.sent()) {
        if (each.hasCalls() && directory.node(each.message().node()) == null) {
          admitUnlisted(each.message().node());
        }
      }
    }
    router.parts.inquiries().receive(sender, inquiry);
  }

  /** Each node that is answered costs a frame with the terms, and a link. */
  private void admitUnlisted(int other) {
    if (!directory.mayHaveJoined(other)
        || (router.unlistedNodes.add(other) && router.unlistedNodes.size() > MOST_UNLISTED_NODES)) {
      throw new MalformedException("return addresses at nodes that do not exist");
    }
  }

  /** A proof may show what the asker may read only if it goes straight to the origin. */
  private CallHeader limitEvidence(CallHeader header, int caller) {
    Goal goal = header.goal();
    if (goal.evidence() != Evidence.DIRECT
        || (caller == router.parts.route().originPeer() && header.address().peer() == caller)) {
      return header;
    }
    var relayed = new Goal(goal.relation(), goal.adornment(), Evidence.RELAYED);
    return tables.headers().of(header.kind(), relayed, header.address());
  }
}
