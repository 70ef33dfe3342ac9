/** Commands that ask: query, why, explain and the shell. */
package org.peerlog.cli.query;
