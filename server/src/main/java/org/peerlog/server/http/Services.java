package org.peerlog.server.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.InstantSource;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.datalog.directory.Directory;
import org.peerlog.datalog.directory.NodeAddress;
import org.peerlog.datalog.engine.api.Queries;
import org.peerlog.datalog.memory.MemoryBudget;
import org.peerlog.datalog.transport.Releases;
import org.peerlog.peer.access.IdentityProvider;
import org.peerlog.peer.access.Keyrings;
import org.peerlog.peer.copy.Copy;
import org.peerlog.peer.disclosure.DisclosureLog;
import org.peerlog.peer.record.RecordSignature;
import org.peerlog.server.http.health.MachineState;

/**
 * What the API serves.
 *
 * @param copies this node's copy of a peer, by the peer's id
 * @param savedQueries the definitions of the forms
 */
public record Services(
    NodeAddress node,
    Supplier<Directory> directory,
    IntFunction<@Nullable Copy> copies,
    Queries queries,
    MemoryBudget memory,
    Access access,
    JsonNode savedQueries,
    Host host,
    Supplier<RecordSignature.Signer> signer,
    PrometheusMeterRegistry metrics) {

  /**
   * The node's surroundings. Both suppliers read the disk.
   *
   * @param trustFile the text of ca.pem
   */
  public record Host(
      Releases releases, Supplier<MachineState> machine, Supplier<String> trustFile) {}

  /**
   * @param identityProviders by the name of the peer that believes it
   */
  public record Access(
      Keyrings keyrings,
      Map<String, IdentityProvider> identityProviders,
      DisclosureLog disclosures,
      InstantSource clock) {}
}
