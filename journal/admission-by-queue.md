# Admission by queue

[Admission](../internal/gateway/admission/README.md) describes the result. It replaces [the second design](admission.md), and keeps its marker, its order of requests and its pages.
