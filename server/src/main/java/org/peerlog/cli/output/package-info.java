/**
 * What commands share in answering: tables, formats, errors and exit codes. Results go to standard
 * output and everything else to standard error.
 */
package org.peerlog.cli.output;
