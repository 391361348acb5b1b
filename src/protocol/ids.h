// Identifiers and value types that the scheduler, the workers and the clients share.
#pragma once

#include <compare>
#include <cstdint>
#include <utility>

#include "base/checksum.h"
#include "base/clock.h"
#include "protocol/common.pb.h"

namespace handoff {

inline constexpr uint32_t kProtocolVersion = 6;
// A worker that does not know the lease yet is silent for this long after its Hello.
inline constexpr TimeUs kWelcomeTimeoutUs = 10 * kSecond;

using JobId = uint32_t;        // 1, 2, ... within one cluster id.
using TaskIndex = uint32_t;    // Dense within a job.
using ObjectIndex = uint32_t;  // Dense within a job; the outputs of one task are consecutive.

// What a put records about an object's bytes.
struct ObjectContent {
  uint64_t size_bytes = 0;
  Checksum checksum;
  bool is_directory = false;   // The bytes are an archive of a directory.
  int64_t modified_at_ns = 0;  // Since 1970; 0: unknown.
  bool is_absent = false;      // An optional output that was not written, or an output of a skipped task.

  // Ignores the modification time, which differs between attempts that write the same bytes.
  bool operator==(const ObjectContent& other) const {
    return size_bytes == other.size_bytes && checksum == other.checksum && is_directory == other.is_directory &&
           is_absent == other.is_absent;
  }
};

// Its checksum is zero, and so differs from that of an empty file.
inline constexpr ObjectContent kAbsentContent = {.is_absent = true};

// Names one attempt's version of an output. `object` identifies both the task and the output.
struct ObjectId {
  JobId job = 0;
  ObjectIndex object = 0;
  uint32_t attempt = 0;

  auto operator<=>(const ObjectId&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const ObjectId& id) {
    return Hash::combine(std::move(hash), id.job, id.object, id.attempt);
  }
};

struct AttemptId {
  JobId job = 0;
  TaskIndex task = 0;
  uint32_t attempt = 0;

  auto operator<=>(const AttemptId&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const AttemptId& id) {
    return Hash::combine(std::move(hash), id.job, id.task, id.attempt);
  }
};

inline ObjectId from_proto(const pb::ObjectId& id) { return {id.job(), id.object(), id.attempt()}; }
inline AttemptId from_proto(const pb::AttemptId& id) { return {id.job(), id.task(), id.attempt()}; }
inline ObjectContent from_proto(const pb::ObjectContent& content) {
  return {content.size_bytes(),
          {content.checksum_low(), content.checksum_high()},
          content.is_directory(),
          content.modified_at_ns(),
          content.is_absent()};
}

inline void to_proto(const ObjectId& id, pb::ObjectId* message) {
  message->set_job(id.job);
  message->set_object(id.object);
  message->set_attempt(id.attempt);
}

inline void to_proto(const AttemptId& id, pb::AttemptId* message) {
  message->set_job(id.job);
  message->set_task(id.task);
  message->set_attempt(id.attempt);
}

inline void to_proto(const ObjectContent& content, pb::ObjectContent* message) {
  message->set_size_bytes(content.size_bytes);
  message->set_checksum_low(content.checksum.low);
  message->set_checksum_high(content.checksum.high);
  message->set_is_directory(content.is_directory);
  message->set_modified_at_ns(content.modified_at_ns);
  message->set_is_absent(content.is_absent);
}

// The finalizer of SplitMix64: a bijection that is the same in every process.
inline uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9ULL;
  value = (value ^ (value >> 27)) * 0x94d049bb133111ebULL;
  return value ^ (value >> 31);
}

// The digest of a set of replicas is the wrapping sum of their terms.
inline uint64_t get_digest_term(const ObjectId& id) {
  return mix_bits(mix_bits(uint64_t{id.job} << 32 | id.object) + id.attempt);
}

}  // namespace handoff
