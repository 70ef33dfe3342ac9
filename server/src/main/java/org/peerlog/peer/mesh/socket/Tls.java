package org.peerlog.peer.mesh.socket;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.trust.Credentials;

/** TLS 1.3, in which both ends show a certificate from the consortium's authority. */
public record Tls(SslContext client, SslContext server) {
  public static Tls of(Credentials own, boolean allowNative) {
    var provider = allowNative && OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
    // The host name is not checked, because the directory names the very key.
    var client =
        SslContextBuilder.forClient()
            .keyManager(own.keyManagers())
            .endpointIdentificationAlgorithm(null);
    var server = SslContextBuilder.forServer(own.keyManagers()).clientAuth(ClientAuth.REQUIRE);
    try {
      return new Tls(build(client, own, provider), build(server, own, provider));
    } catch (SSLException e) {
      throw new ConfigException("TLS cannot use this node's key: " + e.getMessage(), e);
    }
  }

  public SSLEngine newEngine(boolean dials) {
    return (dials ? client : server).newEngine(ByteBufAllocator.DEFAULT);
  }

  @Override
  public String toString() {
    return client instanceof JdkSslContext ? "the JDK's TLS" : "BoringSSL";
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
