# A tier of the cache in host memory
