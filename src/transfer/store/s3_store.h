#pragma once

#include <memory>

#include "transfer/store/object_store.h"
#include "transfer/store/s3_options.h"

namespace rpstore {

// Each file is one object, written by one request. Failed requests are retried; after that the
// error is kUnavailable.
std::unique_ptr<ObjectStore> MakeS3Store(S3Options options);

}  // namespace rpstore
