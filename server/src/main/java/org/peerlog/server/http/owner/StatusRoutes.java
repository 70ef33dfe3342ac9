package org.peerlog.server.http.owner;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import java.util.function.Supplier;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.release.Release;
import org.peerlog.datalog.store.Pin;
import org.peerlog.datalog.store.Reading;
import org.peerlog.datalog.store.Snapshot;
import org.peerlog.datalog.transport.Releases;
import org.peerlog.peer.access.Keyrings;
import org.peerlog.peer.replication.CopyState;
import org.peerlog.peer.replication.Status;
import org.peerlog.server.http.exchange.Call;
import org.peerlog.server.http.exchange.Json;
import org.peerlog.supply.rules.StandardRelease;

/** How a peer's copies stand, and who the other peers are. */
public final class StatusRoutes {
  private final int thisNode;
  private final Supplier<Directory> directory;
  private final Keyrings keyrings;
  private final Releases releases;

  public StatusRoutes(
      int thisNode, Supplier<Directory> directory, Keyrings keyrings, Releases releases) {
    this.releases = releases;
    this.thisNode = thisNode;
    this.directory = directory;
    this.keyrings = keyrings;
  }

  public Future<?> status(Call call) {
    Status status = call.copy().status();
    ObjectNode reply = thisCopy(call, status).put("peer", call.peer().name().toString());
    if (thisNode == call.peer().primary()) {
      ArrayNode replicas = reply.putArray("replicas");
      call.peer().othersThan(thisNode).forEach(node -> replicas.add(otherCopy(call, status, node)));
    }
    reply
        .putObject("caller")
        .put("name", call.caller().name())
        .put("role", call.caller().role().code());
    reply.put("release", Release.CURRENT.name());
    ArrayNode warnings = reply.putArray("warnings");
    if (!status.lostWrites().isEmpty()) {
      warnings.add(status.lostWrites());
    }
    for (NodeAddress node : directory.get().nodes()) {
      if (call.peer().livesOn(node.id())) {
        releases.whoMustUpgrade(directory.get(), thisNode, node.id()).ifPresent(warnings::add);
      }
    }
    if (call.copy().open(new Pin.Latest()) instanceof Reading.Ready(Snapshot latest)) {
      StandardRelease.warning(latest.program()).ifPresent(warnings::add);
    }
    return call.exchange().reply(reply);
  }

  public Future<?> members(Call call) {
    ObjectNode reply = Json.object();
    ArrayNode names = reply.putArray("members");
    directory.get().peers().forEach(peer -> names.add(peer.name().toString()));
    return call.exchange().reply(reply);
  }

  public Future<?> placement(Call call) {
    return call.exchange()
        .reply(Json.object().put("placement", keyrings.placement(call.peer()).text()));
  }

  public Future<?> copies(Call call) {
    Status status = call.copy().status();
    ObjectNode reply = Json.object();
    ArrayNode copies = reply.putArray("copies").add(thisCopy(call, status));
    call.peer().othersThan(thisNode).forEach(node -> copies.add(otherCopy(call, status, node)));
    return call.exchange().reply(reply);
  }

  private ObjectNode otherCopy(Call call, Status status, int node) {
    ObjectNode copy = place(call.peer(), node);
    Status.OtherCopy other =
        status.others().stream().filter(each -> each.node() == node).findAny().orElse(null);
    if (other != null && other.contact() instanceof Status.Contact contact) {
      copy.put("state", contact.state().label());
      if (contact.state() != CopyState.STOPPED) {
        copy.put("version", contact.storedVersion());
      }
    } else {
      copy.put(
          "state",
          call.peer().maySkip(node) && call.peer().maySkip(thisNode) ? "unknown" : "out_of_touch");
    }
    if (other != null && status.serving() && thisNode == call.peer().primary()) {
      copy.put("paired", other.paired()).put("behind", other.versionsBehind());
      if (call.isOwner() && !other.reason().isEmpty()) {
        copy.put("reason", other.reason());
      }
    }
    return copy;
  }

  private ObjectNode thisCopy(Call call, Status status) {
    boolean lacksTokens = status.serving() && !keyrings.isCurrent(call.peer());
    ObjectNode copy = place(call.peer(), thisNode);
    copy.put("state", (lacksTokens ? CopyState.CATCHING_UP : status.state()).label());
    // A copy that is not serving must not look empty, or an operator might give it up.
    copy.put("version", status.serving() ? status.version() : status.storedVersion());
    copy.put("paired", status.paired());
    // Any other reason may name the disk's files, which are no business of an auditor's.
    boolean maySeeReason = call.isOwner() || status.state() == CopyState.CONFLICT;
    String reason = status.reason();
    if (reason.isEmpty() && (lacksTokens || keyrings.isInDoubt(call.peer()))) {
      reason = "this copy is " + keyrings.describeWait(call.peer());
    }
    return maySeeReason && !reason.isEmpty() ? copy.put("reason", reason) : copy;
  }

  private ObjectNode place(Peer peer, int node) {
    ObjectNode copy = Json.object().put("role", node == peer.primary() ? "primary" : "replica");
    NodeAddress address = directory.get().node(node);
    return address == null ? copy : copy.put("node", address.name()).put("url", address.url());
  }
}
