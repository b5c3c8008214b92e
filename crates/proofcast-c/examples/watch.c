/* Watches a broadcast through libproofcast. It prints the URL for a player, and then obeys the
 * commands on stdin until that ends: status, upload KBPS, upload unlimited, ticket JWT and network.
 *
 *   cc crates/proofcast-c/examples/watch.c -I include -L target/release -l proofcast -o watch
 *   LD_LIBRARY_PATH=target/release ./watch LINK [TICKET]
 */

#include <inttypes.h>
#include <stdio.h>
#include <string.h>

#include <proofcast.h>

static ProofcastResult print_status(const ProofcastViewer *viewer) {
  char *json = NULL;
  const ProofcastResult result = proofcast_get_status(viewer, NULL, &json);
  if (result == PROOFCAST_RESULT_OK) {
    puts(json);
  }
  proofcast_free_string(json);
  return result;
}

static ProofcastResult run_command(const ProofcastViewer *viewer, const char *line) {
  static const char ticket_prefix[] = "ticket ";
  char rendition[64] = "";
  uint32_t max_upload_kbps = PROOFCAST_UNLIMITED_UPLOAD;
  if (strcmp(line, "status\n") == 0) {
    return print_status(viewer);
  }
  if (strcmp(line, "upload unlimited\n") == 0 || sscanf(line, "upload %" SCNu32, &max_upload_kbps) == 1) {
    return proofcast_set_max_upload(viewer, max_upload_kbps);
  }
  if (sscanf(line, "rendition %63s", rendition) == 1 || strcmp(line, "rendition\n") == 0) {
    return proofcast_set_max_rendition(viewer, rendition);
  }
  if (strncmp(line, ticket_prefix, strlen(ticket_prefix)) == 0) {
    return proofcast_renew_ticket(viewer, line + strlen(ticket_prefix));
  }
  if (strcmp(line, "network\n") == 0) {
    return proofcast_report_network_change(viewer);
  }
  fprintf(stderr, "error: unknown command: %s", line);
  return PROOFCAST_RESULT_OK;
}

int main(int argument_count, char **arguments) {
  if (argument_count < 2 || argument_count > 3) {
    fputs("usage: watch LINK [TICKET]\n", stderr);
    return 2;
  }
  const char *ticket = argument_count == 3 ? arguments[2] : NULL;
  ProofcastViewer *viewer = NULL;
  const char *url = NULL;
  if (proofcast_start(arguments[1], ticket, PROOFCAST_UNLIMITED_UPLOAD, &viewer) != PROOFCAST_RESULT_OK ||
      proofcast_get_url(viewer, &url) != PROOFCAST_RESULT_OK) {
    fprintf(stderr, "error: %s\n", proofcast_get_last_error());
    proofcast_stop(viewer);
    return 1;
  }
  /* An app passes the URL to its player instead. */
  puts(url);
  fflush(stdout);

  char line[8192];
  while (fgets(line, sizeof line, stdin) != NULL) {
    if (run_command(viewer, line) != PROOFCAST_RESULT_OK) {
      fprintf(stderr, "error: %s\n", proofcast_get_last_error());
    }
    fflush(stdout);
  }
  proofcast_stop(viewer);
  return 0;
}
