// Describes objects to the clients that push or download them.
#pragma once

#include "protocol/client.pb.h"
#include "scheduler/core/job.h"

namespace handoff {

// Appends the location of `object` to `reply`, without addresses.
inline pb::ObjectLocation* add_location(const Job& job, ObjectIndex object, pb::ClientReply* reply) {
  pb::ObjectLocation* location = reply->add_locations();
  to_proto(ObjectId{job.get_id(), object, job.get_object_row(object).attempt}, location->mutable_id());
  to_proto(job.get_object_row(object).get_content(), location->mutable_content());
  location->set_path(job.graph->get_object_name(object));
  location->set_fingerprint(job.get_fingerprint(job.graph->get_producer(object)));
  return location;
}

}  // namespace handoff
