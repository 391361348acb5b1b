// A stand-in for an aligner, merge or calling task that detects any wrong input byte.
//
//   synthetic_task NAME [--inputs N] [--sleep-ms N] [--fail-attempts N] [--log FILE] OUTPUT:BYTES...
//
// Verifies every file under in/, then writes out/OUTPUT. A file is a 32-byte header (magic, seed,
// size, poison flag) and a body that is a function of the seed. An output's seed is a function of
// NAME, OUTPUT and the path and seed of every input, so verify_results.py can compute the expected
// results without moving the bytes. Attempts 1..N of --fail-attempts write poisoned outputs and
// exit 1; the attempt number comes from HANDOFF_ATTEMPT. A bad input exits 99.
//
// --log-directory DIR is --log DIR/$HANDOFF_WORKER. SYNTHETIC_TASK_SLOWDOWN=F in the environment
// emulates a slow machine: the task sleeps until it has taken F times as long. With
// SYNTHETIC_TASK_SLOW_FROM=SECONDS, that applies only after this time of CLOCK_MONOTONIC.
//
// Build: cc -O3 -static -o synthetic_task synthetic_task.c
#define _GNU_SOURCE
#include <fcntl.h>
#include <ftw.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { HEADER_BYTES = 32, BLOCK_WORDS = 16384, BAD_INPUT_EXIT_CODE = 99 };
static const uint64_t MAGIC = 0x31304b5341544e53ULL;
static const uint64_t STRIDE = 0x9e3779b97f4a7c15ULL;

static uint64_t block[BLOCK_WORDS];
static uint64_t input_digest;
static long input_count;
static long attempt = 1;
static const char* task_name;
static const char* log_path;

static uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9ULL;
  value = (value ^ (value >> 27)) * 0x94d049bb133111ebULL;
  return value ^ (value >> 31);
}

static uint64_t hash_text(const char* text) {
  uint64_t hash = 0xcbf29ce484222325ULL;
  for (; *text; text++) hash = (hash ^ (unsigned char)*text) * 0x100000001b3ULL;
  return hash;
}

static void log_event(const char* event) {
  if (!log_path) return;
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  int fd = open(log_path, O_WRONLY | O_CREAT | O_APPEND, 0644);
  if (fd < 0) return;
  dprintf(fd, "%ld.%06ld %s %ld %s\n", now.tv_sec, now.tv_nsec / 1000, task_name, attempt, event);
  close(fd);
}

static void reject_input(const char* path, const char* reason) {
  fprintf(stderr, "%s: BAD INPUT %s: %s\n", task_name, path, reason);
  log_event("bad_input");
  exit(BAD_INPUT_EXIT_CODE);
}

static int verify_input(const char* path, const struct stat* status, int type, struct FTW* walk) {
  (void)walk;
  if (type == FTW_D) return 0;
  uint64_t header[4];
  int fd = open(path, O_RDONLY);
  if (fd < 0 || read(fd, header, HEADER_BYTES) != HEADER_BYTES) reject_input(path, "unreadable");
  if (header[0] != MAGIC) reject_input(path, "wrong magic");
  if (header[2] != (uint64_t)status->st_size) reject_input(path, "wrong size");
  if (header[3]) reject_input(path, "output of a failed attempt");
  uint64_t expected = header[1], difference = 0;
  for (uint64_t remaining = header[2] - HEADER_BYTES; remaining > 0;) {
    size_t length = remaining < sizeof block ? remaining : sizeof block;
    if (read(fd, block, length) != (ssize_t)length) reject_input(path, "short read");
    for (size_t i = 0; i < length / 8; i++, expected += STRIDE) difference |= block[i] ^ expected;
    remaining -= length;
  }
  if (difference) reject_input(path, "corrupt body");
  close(fd);
  input_digest += mix_bits(hash_text(path + strlen("in/")) ^ header[1]);
  input_count++;
  return 0;
}

static void write_all(int fd, const void* data, size_t length, const char* path) {
  if (fd < 0 || write(fd, data, length) != (ssize_t)length) {
    perror(path);
    exit(2);
  }
}

// The size is rounded down to a multiple of 8 bytes, and up to the header size.
static void write_output(const char* name, uint64_t size, int poisoned) {
  size = size < HEADER_BYTES ? HEADER_BYTES : size & ~7ULL;
  char path[4096];
  snprintf(path, sizeof path, "out/%s", name);
  uint64_t word = mix_bits(mix_bits(hash_text(task_name) + input_digest) ^ hash_text(name));
  uint64_t header[4] = {MAGIC, word, size, (uint64_t)poisoned};
  int fd = open(path, O_WRONLY | O_CREAT | O_TRUNC, 0644);
  write_all(fd, header, HEADER_BYTES, path);
  for (uint64_t remaining = size - HEADER_BYTES; remaining > 0;) {
    size_t length = remaining < sizeof block ? remaining : sizeof block;
    for (size_t i = 0; i < length / 8; i++, word += STRIDE) block[i] = word;
    write_all(fd, block, length, path);
    remaining -= length;
  }
  close(fd);
}

static double get_monotonic_seconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec / 1e9;
}

static void sleep_for(double seconds) {
  struct timespec delay = {(time_t)seconds, (long)((seconds - (time_t)seconds) * 1e9)};
  if (seconds > 0) nanosleep(&delay, NULL);
}

static const char* get_worker_log_path(const char* directory) {
  static char path[4096];
  snprintf(path, sizeof path, "%s/%s", directory, getenv("HANDOFF_WORKER") ? getenv("HANDOFF_WORKER") : "unnamed");
  return path;
}

int main(int argc, char** argv) {
  if (argc < 2) {
    fprintf(stderr, "usage: synthetic_task NAME [OPTION VALUE]... OUTPUT:BYTES...\n");
    return 2;
  }
  task_name = argv[1];
  long expected_input_count = 0, sleep_ms = 0, fail_attempts = 0;
  int index = 2;
  for (; index + 1 < argc && !strncmp(argv[index], "--", 2); index += 2) {
    const char *option = argv[index], *value = argv[index + 1];
    if (!strcmp(option, "--inputs"))
      expected_input_count = atol(value);
    else if (!strcmp(option, "--sleep-ms"))
      sleep_ms = atol(value);
    else if (!strcmp(option, "--fail-attempts"))
      fail_attempts = atol(value);
    else if (!strcmp(option, "--log"))
      log_path = value;
    else if (!strcmp(option, "--log-directory"))
      log_path = get_worker_log_path(value);
    else
      return fprintf(stderr, "unknown option %s\n", option), 2;
  }
  if (getenv("HANDOFF_ATTEMPT")) attempt = atol(getenv("HANDOFF_ATTEMPT"));
  log_event("start");
  double start_seconds = get_monotonic_seconds();

  nftw("in", verify_input, 16, 0);
  if (input_count != expected_input_count) reject_input("in", "wrong input count");
  sleep_for(sleep_ms / 1e3);

  int failing = attempt <= fail_attempts;
  mkdir("out", 0755);
  for (; index < argc; index++) {
    char* separator = strrchr(argv[index], ':');
    if (!separator) return fprintf(stderr, "expected OUTPUT:BYTES, got %s\n", argv[index]), 2;
    *separator = 0;
    write_output(argv[index], strtoull(separator + 1, NULL, 10), failing);
  }
  const char* slowdown = getenv("SYNTHETIC_TASK_SLOWDOWN");
  const char* slow_from = getenv("SYNTHETIC_TASK_SLOW_FROM");
  if (slow_from && atof(slow_from) > start_seconds) start_seconds = atof(slow_from);
  if (slowdown) sleep_for((atof(slowdown) - 1) * (get_monotonic_seconds() - start_seconds));
  log_event(failing ? "fail" : "finish");
  return failing;
}
