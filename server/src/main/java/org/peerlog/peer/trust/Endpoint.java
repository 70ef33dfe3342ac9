package org.peerlog.peer.trust;

import java.net.InetAddress;
import java.net.URI;
import java.util.regex.Pattern;
import org.peerlog.datalog.directory.NodeAddress;

/** Where a node is reached: a host name or IP address, a port for clients and one for links. */
public record Endpoint(String host, int httpPort, int linkPort) {
  private static final Pattern HOST_NAME =
      Pattern.compile("[A-Za-z0-9]([A-Za-z0-9.-]{0,251}[A-Za-z0-9])?");
  private static final Pattern IP_V6 = Pattern.compile("[0-9A-Fa-f:]{2,39}");
  private static final int LAST_PORT = 65_535;

  public Endpoint {
    boolean plausible = HOST_NAME.matcher(host).matches() || IP_V6.matcher(host).matches();
    if (!plausible || !formsUrl(host)) {
      throw new TrustException(
          "\"" + host + "\" is not a host name or an IP address; give it without scheme or port");
    }
    for (int port : new int[] {httpPort, linkPort}) {
      if (port < 1 || port > LAST_PORT) {
        throw new TrustException("port " + port + " is not between 1 and " + LAST_PORT);
      }
    }
    if (httpPort == linkPort) {
      throw new TrustException("clients and links cannot share port " + httpPort);
    }
  }

  public static Endpoint of(NodeAddress node) {
    return new Endpoint(node.host(), URI.create(node.url()).getPort(), node.linkPort());
  }

  /** Decided from the text alone: a name that resolves to loopback here may not do so elsewhere. */
  public static boolean isLoopback(String host) {
    return host.equalsIgnoreCase("localhost")
        || (isIpAddress(host) && InetAddress.ofLiteral(host).isLoopbackAddress());
  }

  /** Off loopback there is only TLS. */
  public String url() {
    return (isLoopback(host) ? "http://" : "https://") + bracketed(host) + ":" + httpPort;
  }

  /** Whether the node uses one of these ports on this host. */
  public boolean overlaps(NodeAddress node) {
    Endpoint other = of(node);
    return sharesHostWith(node) && (uses(other.httpPort) || uses(other.linkPort));
  }

  /** Whether a certificate for this host would also pass for that node's. */
  public boolean sharesHostWith(NodeAddress node) {
    if (isIpAddress(host) && isIpAddress(node.host())) {
      return InetAddress.ofLiteral(host).equals(InetAddress.ofLiteral(node.host()));
    }
    return host.equalsIgnoreCase(node.host());
  }

  private boolean uses(int port) {
    return port == httpPort || port == linkPort;
  }

  static boolean isIpAddress(String host) {
    try {
      return InetAddress.ofLiteral(host) != null && (host.contains(".") || host.contains(":"));
    } catch (IllegalArgumentException aName) {
      return false;
    }
  }

  private static boolean formsUrl(String host) {
    try {
      return URI.create("https://" + bracketed(host)).getHost() != null;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  private static String bracketed(String host) {
    return host.contains(":") ? "[" + host + "]" : host;
  }
}
