#include <immintrin.h>
#include <stdio.h>
#include <time.h>
#include <stdlib.h>
#include <string.h>
double now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec+t.tv_nsec/1e9;}
int main(){ __m512 a[16],x=_mm512_set1_ps(1.1f); for(int i=0;i<16;i++)a[i]=x*(float)i; 
 double t=now(); for(long n=0;n<20000000;n++){ _Pragma("GCC unroll 16") for(int i=0;i<16;i++) asm volatile("vdpbf16ps %1,%1,%0":"+v"(a[i]):"v"(x));} printf("bf16 %.0f GFLOP/s\n",20e6*16*64/(now()-t)/1e9);
 t=now(); for(long n=0;n<20000000;n++){ _Pragma("GCC unroll 16") for(int i=0;i<16;i++) asm volatile("vfmadd231ps %1,%1,%0":"+v"(a[i]):"v"(x));} printf("f32 %.0f GFLOP/s\n",20e6*16*32/(now()-t)/1e9);
 long N=1L<<29; char*p=aligned_alloc(4096,N); memset(p,1,N); for(int d=0;d<3;d++){t=now(); __m512i s={0}; for(int r=0;r<3;r++)for(long i=0;i<N;i+=64){ if(d==1)__builtin_prefetch(p+i+4096); if(d==2)__builtin_prefetch(p+i+4096,0,2); s+=*(__m512i*)(p+i);} printf("read %.1f GB/s %d\n",3*N/(now()-t)/1e9,(int)s[0]&1);} }
