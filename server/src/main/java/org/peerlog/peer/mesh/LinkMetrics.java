package org.peerlog.peer.mesh;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.Collection;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.transport.Lane;
import org.peerlog.datalog.transport.Releases;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.mesh.handshake.Handshaker;

/** What operators see of the links. Nothing is labelled by node: 400 nodes would each have 400. */
record LinkMetrics(MeterRegistry registry, Handshaker.Meters handshakes) {
  record OfLane(
      Counter framesSent,
      Counter framesReceived,
      Counter bytesSent,
      Counter bytesReceived,
      Counter writes,
      Counter pings,
      Counter suspicions,
      Counter losses) {}

  static LinkMetrics register(MeterRegistry registry, NodeFolder folder) {
    Gauge.builder("peerlog.directory.serial", () -> folder.get().serial())
        .description("The serial of the directory in use")
        .register(registry);
    Gauge.builder(
            "peerlog.certificate.expiry.timestamp",
            () -> folder.credentials().certificate().getNotAfter().toInstant().getEpochSecond())
        .description("When this node's certificate expires, in Unix time")
        .baseUnit("seconds")
        .register(registry);
    return new LinkMetrics(
        registry,
        new Handshaker.Meters(
            counter("handshakes", "Connections whose other end was proven").register(registry),
            counter("refusals", "Connections that were turned away").register(registry)));
  }

  void watchReleases(NodeFolder folder, Releases releases) {
    Predicate<NodeAddress> isIncompatible =
        node -> releases.whoMustUpgrade(folder.get(), folder.id(), node.id()).isPresent();
    Gauge.builder(
            "peerlog.links.incompatible",
            () -> folder.get().nodes().stream().filter(isIncompatible).count())
        .description("Nodes that share no wire version with this one")
        .register(registry);
  }

  OfLane register(Lane lane, Collection<Link> links) {
    String name = lane.name().toLowerCase(Locale.ROOT);
    gauge(name, "up", "Links with a connection", links, link -> link.isUp() ? 1 : 0);
    gauge(name, "down", "Links lost and not restored", links, link -> link.isDown() ? 1 : 0);
    gauge(name, "backlog.bytes", "Bytes that wait to be sent", links, Link::backlogBytes);
    return new OfLane(
        count(name, "sent.frames", "Frames queued for other nodes"),
        count(name, "received.frames", "Frames from other nodes"),
        count(name, "sent.bytes", "Bytes sent, before encryption"),
        count(name, "received.bytes", "Bytes received, before decryption"),
        count(name, "writes", "Writes to sockets; each may hold many frames"),
        count(name, "pings", "Signs of life asked for"),
        count(name, "suspicions", "Times that a node was slow to answer"),
        count(name, "losses", "Times that a link went down"));
  }

  private Counter count(String lane, String name, String meaning) {
    return counter(name, meaning).tag("lane", lane).register(registry);
  }

  private void gauge(
      String lane, String name, String meaning, Collection<Link> links, ToLongFunction<Link> each) {
    Gauge.builder("peerlog.links." + name, () -> links.stream().mapToLong(each).sum())
        .description(meaning)
        .tag("lane", lane)
        .register(registry);
  }

  private static Counter.Builder counter(String name, String meaning) {
    return Counter.builder("peerlog.links." + name).description(meaning);
  }
}
