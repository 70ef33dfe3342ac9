package org.peerlog.transport.netty.socket;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import javax.net.ssl.SSLException;
import org.peerlog.config.ConfigException;
import org.peerlog.trust.Credentials;

/** TLS 1.3, in which both ends show a certificate from the consortium's authority. */
public record Tls(SslContext client, SslContext server) {
  public static Tls of(Credentials own, SslProvider provider) {
    // The host name is not checked, because the directory names the very key.
    var client =
        SslContextBuilder.forClient()
            .keyManager(own.key(), own.certificate())
            .endpointIdentificationAlgorithm(null);
    var server =
        SslContextBuilder.forServer(own.key(), own.certificate()).clientAuth(ClientAuth.REQUIRE);
    try {
      return new Tls(build(client, own, provider), build(server, own, provider));
    } catch (SSLException e) {
      throw new ConfigException("TLS cannot use this node's key: " + e.getMessage(), e);
    }
  }

  private static SslContext build(SslContextBuilder builder, Credentials own, SslProvider provider)
      throws SSLException {
    return builder
        .sslProvider(provider)
        .protocols("TLSv1.3")
        .trustManager(own.authorities())
        .build();
  }
}
