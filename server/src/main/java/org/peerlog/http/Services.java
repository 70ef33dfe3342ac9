package org.peerlog.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.InstantSource;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.peerlog.access.IdentityProvider;
import org.peerlog.access.Keyrings;
import org.peerlog.copy.Copy;
import org.peerlog.directory.Directory;
import org.peerlog.directory.NodeAddress;
import org.peerlog.disclosure.DisclosureLog;
import org.peerlog.engine.api.Queries;
import org.peerlog.http.health.MachineState;
import org.peerlog.memory.MemoryBudget;
import org.peerlog.record.RecordSignature;
import org.peerlog.transport.Releases;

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
