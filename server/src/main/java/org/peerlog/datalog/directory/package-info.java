/** Who is in the consortium, and on which nodes. Plain data; depends only on {@code value}. */
package org.peerlog.datalog.directory;
