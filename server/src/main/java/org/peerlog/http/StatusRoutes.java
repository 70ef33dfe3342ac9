package org.peerlog.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.vertx.core.Future;
import org.peerlog.directory.NodeAddress;
import org.peerlog.directory.Peer;
import org.peerlog.replication.State;
import org.peerlog.replication.Status;

/** How a peer's copies stand. */
final class StatusRoutes {
  private final Services services;

  StatusRoutes(Services services) {
    this.services = services;
  }

  Future<?> status(Call call) {
    ObjectNode reply =
        thisCopy(call, call.copy().status()).put("peer", call.peer().name().toString());
    reply
        .putObject("caller")
        .put("name", call.caller().name())
        .put("role", call.caller().role().code());
    return call.exchange().reply(reply);
  }

  Future<?> copies(Call call) {
    Status status = call.copy().status();
    ObjectNode other = place(call.peer(), call.peer().partnerOf(services.node().id()));
    Status.Partner partner = status.partner();
    if (partner == null) {
      other.put("state", "out_of_touch");
    } else if (partner.state() == State.STOPPED) {
      other.put("state", partner.state().label());
    } else {
      other.put("state", partner.state().label()).put("version", partner.storedVersion());
    }
    ObjectNode reply = Json.object();
    reply.putArray("copies").add(thisCopy(call, status)).add(other);
    return call.exchange().reply(reply);
  }

  private ObjectNode thisCopy(Call call, Status status) {
    boolean lacksTokens = status.serving() && !services.access().keyrings().isCurrent(call.peer());
    ObjectNode copy = place(call.peer(), services.node().id());
    copy.put("state", (lacksTokens ? State.CATCHING_UP : status.state()).label());
    copy.put("version", status.version()).put("paired", status.paired());
    // A reason may name the disk's files, which are no business of an auditor's.
    return call.isOwner() && !status.reason().isEmpty()
        ? copy.put("reason", status.reason())
        : copy;
  }

  private ObjectNode place(Peer peer, int node) {
    ObjectNode copy = Json.object().put("role", node == peer.primary() ? "primary" : "replica");
    NodeAddress address = services.directory().get().node(node);
    return address == null ? copy : copy.put("node", address.name()).put("url", address.url());
  }
}
